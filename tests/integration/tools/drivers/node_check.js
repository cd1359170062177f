// Run by test_drivers.py, with a postgresql:// URL as the argument.
'use strict';
const assert = require('assert');
const pg = require('pg');

// Versions of the driver differ in how they convert a date.
pg.types.setTypeParser(pg.types.builtins.DATE, String);

async function checkTypes(client) {
  const values = [true, -32768, 2147483647, '-9223372036854775808', 1.5, -1e-300, '-12345678901234567890.0120',
    "it's Zürich", 'short', 'abc', Buffer.from([0, 255]), '80000000-0000-0000-0000-000000000001',
    '1999-12-31', '23:59:59', new Date(2031, 1, 3, 4, 5, 6), new Date(-14182980000), null,
    [1, null, 3], ['a,b', '', '"']];
  const text = `INSERT INTO typed VALUES (${values.map((_, index) => `$${index + 1}`)}) RETURNING *`;
  for (const name of [undefined, 'named', 'named']) {
    assert.deepStrictEqual((await client.query({name, text, values, rowMode: 'array'})).rows, [values]);
  }
}

async function checkTransactions(client) {
  await client.query('BEGIN');
  await Promise.all(Array.from({length: 200}, (_, id) => client.query('INSERT INTO items VALUES ($1)', [id])));
  await client.query('SAVEPOINT before_duplicate');
  await assert.rejects(client.query('INSERT INTO items VALUES (1)'), {code: '23505', constraint: 'items_pkey'});
  const results = await client.query('ROLLBACK TO before_duplicate; COMMIT');
  assert.deepStrictEqual(results.map((result) => result.command), ['ROLLBACK', 'COMMIT']);
  // `rows` makes the driver read a portal in batches.
  const {rows} = await client.query({text: 'SELECT id FROM items ORDER BY id', rows: 16});
  assert.deepStrictEqual(rows.map((row) => row.id), [...Array(200).keys()]);
}

async function checkCancel(pool, client) {
  const timer = setInterval(() => pool.query('SELECT pg_cancel_backend($1)', [client.processID]), 100);
  await assert.rejects(client.query('SELECT pg_sleep(600)'), {code: '57014'});
  clearInterval(timer);
}

async function main() {
  const url = new URL(process.argv[2]);
  url.search = '?sslmode=no-verify';
  const pool = new pg.Pool({connectionString: url.href});
  const client = await pool.connect();
  await checkTypes(client);
  await checkTransactions(client);
  await checkCancel(pool, client);
  client.release();
  await pool.end();
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
