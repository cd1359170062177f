const { PrismaClient } = require("./client");

async function main() {
  const prisma = new PrismaClient({ adapter: await require("./prisma.config").adapter() });
  await prisma.$transaction(async (transaction) => {
    await transaction.event.create({ data: { title: "Fête", seats: { create: [{ price: 1 }, { tags: ["a"] }] } } });
    await transaction.seat.updateMany({ where: { tags: { has: "a" } }, data: { price: { increment: 5 } } });
  });
  await prisma.event.upsert({ where: { title: "Fête" }, create: { title: "Fête" }, update: { state: "on_sale" } });
  console.log(JSON.stringify(await prisma.event.findMany({
    where: { title: { equals: "FÊTE", mode: "insensitive" } },
    select: { state: true, _count: true, seats: { select: { price: true }, orderBy: { id: "asc" } } },
  })));
  await prisma.$disconnect();
}

main();
