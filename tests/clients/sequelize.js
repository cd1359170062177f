const { Sequelize, DataTypes, Op } = require("sequelize");

async function main() {
  const sequelize = new Sequelize(process.env.DATABASE_URL, { logging: false });
  const Event = sequelize.define("event", {
    title: { type: DataTypes.STRING(80), allowNull: false, comment: "Shown to buyers" },
    state: { type: DataTypes.ENUM("draft", "on_sale"), defaultValue: "draft" },
    settings: DataTypes.JSONB,
  }, { indexes: [{ unique: true, fields: ["title"] }, { using: "gin", fields: ["settings"] }] });
  const Seat = sequelize.define("seat", { price: DataTypes.DECIMAL(8, 2), tags: DataTypes.ARRAY(DataTypes.TEXT) });
  Event.hasMany(Seat, { onDelete: "CASCADE" });
  await sequelize.sync();
  await sequelize.sync({ alter: true });

  const schema = sequelize.getQueryInterface();
  await schema.addColumn("seats", "row", { type: DataTypes.STRING, defaultValue: "A" });
  console.log(await schema.describeTable("events"), await schema.describeTable("seats"));
  console.log((await schema.showIndex("events")).map((index) => index.definition));
  console.log((await schema.getForeignKeyReferencesForTable("seats")).map((key) => key.referencedTableName));

  await sequelize.transaction(async (transaction) => {
    const [event] = await Event.findOrCreate({ where: { title: "Fête" }, transaction });
    await Seat.bulkCreate([1, 2].map((price) => ({ eventId: event.id, price, tags: ["a"] })), { transaction });
    const seat = await Seat.findOne({ lock: true, skipLocked: true, order: ["id"], transaction });
    await seat.increment("price", { transaction });
  });
  await Event.upsert({ title: "Fête", state: "on_sale", settings: { limit: 4 } });
  const event = await Event.findOne({ where: { title: { [Op.iLike]: "FÊTE" }, "settings.limit": 4 }, include: Seat });
  console.log(event.state, event.seats.map((seat) => seat.price));
  await sequelize.drop({});
  await sequelize.close();
}

main();
