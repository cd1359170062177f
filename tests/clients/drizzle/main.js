const { eq, ilike, sum } = require("drizzle-orm");
const { events, seats } = require("./schema");
const database = require("drizzle-orm/node-postgres").drizzle(process.env.DATABASE_URL);

async function main() {
  await require("drizzle-orm/node-postgres/migrator").migrate(database, { migrationsFolder: "drizzle" });
  await database.transaction(async (transaction) => {
    const [event] = await transaction.insert(events).values({ title: "Fête" }).returning();
    await transaction.insert(seats).values([1, 2].map((price) => ({ event: event.id, price })));
    const [seat] = await transaction.select().from(seats).orderBy(seats.id).limit(1).for("update");
    await transaction.transaction((nested) => nested.update(seats).set({ price: 5 }).where(eq(seats.id, seat.id)));
  });
  console.log(await database.select({ state: events.state, total: sum(seats.price) }).from(events)
    .innerJoin(seats, eq(seats.event, events.id)).where(ilike(events.title, "FÊTE")).groupBy(events.state));
  await database.$client.end();
}

main();
