// Run by test_drivers.py, with assertions enabled and a postgresql:// URL as the argument.
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.net.URI;
import java.sql.*;
import java.time.*;
import java.util.*;
import org.postgresql.PGConnection;

public class JdbcCheck {
  static final int ITEM_COUNT = 1000;

  public static void main(String[] arguments) throws Exception {
    URI url = new URI(arguments[0]);
    String[] credentials = url.getUserInfo().split(":", 2);
    String jdbcUrl = "jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath() +
        "?sslmode=require&channel_binding=require";  // As in a printed URL.
    try (Connection connection = DriverManager.getConnection(jdbcUrl, credentials[0], credentials[1])) {
      assert connection.isValid(60);
      checkTypes(connection);
      checkTransactions(connection);
      checkCancel(connection);
      checkStatementIsPreparedAgain(connection);
      checkMetadata(connection.getMetaData());
    }
  }

  static void checkTypes(Connection connection) throws SQLException {
    Object[] values = {
      true, (short) -32768, Integer.MAX_VALUE, Long.MIN_VALUE, 1.5f, -1e-300, new BigDecimal("-1234567890123456789.0120"),
      "it's Z\u00fcrich", "short", "abc", new byte[] {0, -1}, new UUID(-1, 1), LocalDate.of(1999, 12, 31),
      LocalTime.of(23, 59, 59), LocalDateTime.of(2031, 2, 3, 4, 5, 6, 7000),
      OffsetDateTime.of(1969, 7, 20, 20, 17, 0, 0, ZoneOffset.UTC)};
    String text = "INSERT INTO typed VALUES (" + "?, ".repeat(values.length) + "'3 days', ?) RETURNING *";
    try (PreparedStatement statement = connection.prepareStatement(text)) {
      // From the sixth execution on, the driver uses a named statement and the binary format.
      for (int execution = 0; execution < 8; execution++) {
        for (int index = 0; index < values.length; index++) statement.setObject(index + 1, values[index]);
        statement.setArray(values.length + 1, connection.createArrayOf("int4", new Integer[] {1, null}));
        ResultSet row = statement.executeQuery();
        assert row.next();
        for (int index = 0; index < values.length; index++) {
          Object actual = values[index] instanceof byte[]
              ? row.getBytes(index + 1) : row.getObject(index + 1, values[index].getClass());
          assert Objects.deepEquals(actual, values[index]) : actual + " differs from " + values[index];
        }
        assert Arrays.equals((Object[]) row.getArray(values.length + 2).getArray(), new Integer[] {1, null});
      }
    }
  }

  static void checkTransactions(Connection connection) throws Exception {
    connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
    assert connection.getTransactionIsolation() == Connection.TRANSACTION_READ_COMMITTED;
    connection.setAutoCommit(false);
    PreparedStatement insert = connection.prepareStatement("INSERT INTO items VALUES (?, 'item')");
    for (int id = 1; id < ITEM_COUNT; id++) {
      insert.setInt(1, id);
      insert.addBatch();
    }
    assert Arrays.stream(insert.executeBatch()).sum() == ITEM_COUNT - 1;
    Savepoint savepoint = connection.setSavepoint();
    expectSqlState("23505", insert::executeUpdate);
    connection.rollback(savepoint);
    var copy = connection.unwrap(PGConnection.class).getCopyAPI();
    assert copy.copyIn("COPY items FROM STDIN CSV", new StringReader("0,first\n")) == 1;
    connection.commit();

    Statement query = connection.createStatement();
    query.setFetchSize(64);
    int rowCount = 0;
    for (ResultSet rows = query.executeQuery("SELECT id FROM items ORDER BY id"); rows.next(); rowCount++) {
      assert rows.getInt(1) == rowCount;
    }
    assert rowCount == ITEM_COUNT;
    assert copy.copyOut("COPY items TO STDOUT", new StringWriter()) == ITEM_COUNT;
    connection.setAutoCommit(true);
  }

  static void checkStatementIsPreparedAgain(Connection connection) throws SQLException {
    connection.setAutoCommit(true);
    connection.createStatement().execute("CREATE TABLE growing (a int)");
    PreparedStatement statement = connection.prepareStatement("SELECT * FROM growing");
    for (int count = 0; count < 10; ++count) statement.executeQuery();
    connection.createStatement().execute("ALTER TABLE growing ADD COLUMN b int");
    assert statement.executeQuery().getMetaData().getColumnCount() == 2;
  }

  static void checkCancel(Connection connection) throws SQLException {
    Statement statement = connection.createStatement();
    statement.setQueryTimeout(1);
    expectSqlState("57014", () -> statement.execute("SELECT pg_sleep(600)"));
  }

  static void checkMetadata(DatabaseMetaData metadata) throws SQLException {
    assert readColumn(metadata.getTables(null, "public", "items", new String[] {"TABLE"}), "TABLE_NAME")
        .equals(List.of("items"));
    assert readColumn(metadata.getColumns(null, "public", "items", "%"), "TYPE_NAME").equals(List.of("int4", "text"));
    assert readColumn(metadata.getPrimaryKeys(null, "public", "items"), "COLUMN_NAME").equals(List.of("id"));
    assert readColumn(metadata.getIndexInfo(null, "public", "items", false, false), "INDEX_NAME")
        .equals(List.of("items_pkey"));
    assert readColumn(metadata.getImportedKeys(null, "public", "items"), "FK_NAME").isEmpty();
    assert metadata.getSQLKeywords().contains("ilike");
    assert readColumn(metadata.getSchemas(), "TABLE_SCHEM").contains("public");
    assert readColumn(metadata.getTypeInfo(), "TYPE_NAME").contains("int8");
  }

  static List<String> readColumn(ResultSet rows, String column) throws SQLException {
    List<String> values = new ArrayList<>();
    while (rows.next()) values.add(rows.getString(column));
    return values;
  }

  interface SqlAction {
    void run() throws SQLException;
  }

  static void expectSqlState(String expectedState, SqlAction action) {
    try {
      action.run();
    } catch (SQLException error) {
      assert error.getSQLState().equals(expectedState) : error;
      return;
    }
    throw new AssertionError("expected SQLSTATE " + expectedState);
  }
}
