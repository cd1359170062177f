const sql = require("postgres")(process.env.DATABASE_URL, { max: 1 });

async function main() {
  await sql`CREATE TABLE seat (id int PRIMARY KEY, tags text[])`;
  await sql.begin((transaction) => transaction`INSERT INTO seat ${sql([{ id: 1, tags: ["a"] }])}`);
  const printSeat = async () => console.log(...await sql`SELECT * FROM seat WHERE id = ${1}`);
  await printSeat();
  await sql`ALTER TABLE seat ADD COLUMN price int DEFAULT 5`;
  await printSeat();  // The driver must prepare the statement again.
  await sql.end();
}

main();
