import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Savepoint;

/** Abandons a savepoint once its input ends, ignores the errors of that, and prints the outcome of the commit. */
public class JdbcNested {
  public static void main(String[] arguments) throws Exception {
    URI url = new URI(arguments[0]);
    String[] credentials = url.getUserInfo().split(":");
    String jdbcUrl = "jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath();
    try (Connection connection = DriverManager.getConnection(jdbcUrl, credentials[0], credentials[1])) {
      connection.setAutoCommit(false);
      connection.createStatement().executeUpdate("INSERT INTO purchase VALUES ('jdbc')");
      Savepoint savepoint = connection.setSavepoint();
      System.out.println("nested");
      System.in.readAllBytes();
      try {
        connection.rollback(savepoint);
      } catch (SQLException ignored) {
        // As frameworks do, which raise the application's own exception instead.
      }
      try {
        connection.commit();
        System.out.println("committed");
      } catch (SQLException error) {
        System.out.println(error.getSQLState());
      }
    }
  }
}
