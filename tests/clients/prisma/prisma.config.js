const { PrismaPg } = require("@prisma/adapter-pg");

// The WebAssembly engines are in the npm packages. The native ones would need a download from elsewhere.
module.exports = {
  experimental: { adapter: true },
  engine: "js",
  adapter: async () => new PrismaPg({ connectionString: process.env.DATABASE_URL }),
};
