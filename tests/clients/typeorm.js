const { DataSource, EntitySchema, ILike } = require("typeorm");

const Event = new EntitySchema({
  name: "event",
  columns: {
    id: { type: "uuid", primary: true, generated: "uuid" },
    title: { type: "varchar", length: 80, unique: true, default: "untitled" },
    state: { type: "enum", enum: ["draft", "on_sale"], default: "draft" },
    settings: { type: "jsonb", default: {} },
    created: { type: "timestamptz", createDate: true },
  },
  relations: { seats: { type: "one-to-many", target: "seat", inverseSide: "event", cascade: true } },
});
const Seat = new EntitySchema({
  name: "seat",
  columns: {
    id: { type: "int", primary: true, generated: true },
    price: { type: "numeric", precision: 8, scale: 2, default: 0 },
    tags: { type: "text", array: true, nullable: true },
  },
  relations: { event: { type: "many-to-one", target: "event", onDelete: "CASCADE" } },
  indices: [{ columns: ["price"], where: "tags IS NULL" }],
  checks: [{ expression: "id > 0" }],
});

class AddRow1800000000000 {
  up(runner) { return runner.query("ALTER TABLE seat ADD COLUMN row_name text"); }
  down(runner) { return runner.dropColumn("seat", "row_name"); }
}

async function main() {
  const source = await new DataSource({
    type: "postgres", url: process.env.DATABASE_URL, entities: [Event, Seat], migrations: [AddRow1800000000000],
    synchronize: true,
  }).initialize();
  const listPendingChanges = async () => (await source.driver.createSchemaBuilder().log()).upQueries;
  console.log(await listPendingChanges());
  await source.runMigrations();
  console.log(await listPendingChanges());
  await source.undoLastMigration();
  await source.transaction(async (manager) => {
    await manager.save(Event, { title: "Fête", seats: [{ price: 1 }, { price: 2, tags: ["a"] }] });
    const seat = await manager.findOne(Seat, { where: { id: 1 }, lock: { mode: "pessimistic_write" } });
    await manager.increment(Seat, { id: seat.id }, "price", 5);
  });
  const [event] = await source.manager.find(Event, {
    where: { title: ILike("FÊTE") }, relations: { seats: true }, order: { seats: { id: "ASC" } },
  });
  console.log(event.state, event.seats);
  await source.dropDatabase();
  await source.destroy();
}

main();
