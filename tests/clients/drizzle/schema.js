const pg = require("drizzle-orm/pg-core");

const state = pg.pgEnum("state", ["draft", "on_sale"]);
const events = pg.pgTable("events", {
  id: pg.uuid().primaryKey().defaultRandom(),
  title: pg.varchar({ length: 80 }).notNull().unique().default("untitled"),
  state: state().default("draft"),
  settings: pg.jsonb().default({ limit: 4 }),
  created: pg.timestamp({ withTimezone: true }).defaultNow(),
});
const seats = pg.pgTable("seats", {
  id: pg.integer().primaryKey().generatedAlwaysAsIdentity(),
  event: pg.uuid().references(() => events.id, { onDelete: "cascade" }),
  number: pg.serial(),
  price: pg.numeric({ precision: 8, scale: 2 }),
  tags: pg.text().array(),
}, (table) => [pg.index().on(table.event, table.price.desc()), pg.index().using("gin", table.tags)]);

module.exports = { state, events, seats };
