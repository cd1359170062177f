// Abandons a nested transaction once its input ends, and prints the outcome of the outer one.
const {Sequelize} = require('sequelize');

const sequelize = new Sequelize(process.argv[2], {logging: false});
const rejection = new Error('rejected');
console.warn = () => {};

sequelize
  .transaction(async transaction => {
    await sequelize.query("INSERT INTO purchase VALUES ('sequelize')", {transaction});
    await sequelize
      .transaction({transaction}, async () => {
        console.log('nested');
        await new Promise(resolve => process.stdin.on('end', resolve).resume());
        throw rejection;
      })
      .catch(error => {
        if (error !== rejection) throw error;
      });
  })
  .then(() => 'committed', error => error.original?.code ?? 'failed')
  .then(outcome => {
    console.log(outcome);
    process.exit();
  });
