import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;

/** Prints a line when it has a transaction open, and continues when its input ends. */
public class JdbcFailover {
  public static void main(String[] arguments) throws Exception {
    URI url = new URI(arguments[0]);
    String[] credentials = url.getUserInfo().split(":");
    String jdbcUrl = "jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath() + "?prepareThreshold=1";
    try (Connection connection = DriverManager.getConnection(jdbcUrl, credentials[0], credentials[1])) {
      connection.setAutoCommit(false);
      PreparedStatement insert = connection.prepareStatement("INSERT INTO visits VALUES (?)");
      insert.setString(1, "jdbc");
      insert.executeUpdate();
      connection.commit();
      insert.executeUpdate();
      System.out.println("in a transaction");
      System.in.readAllBytes();
      try {
        connection.commit();
        throw new AssertionError("the lost transaction has committed");
      } catch (SQLException error) {
        if (!error.getSQLState().equals("40001")) throw error;
      }
      insert.executeUpdate();
      connection.commit();
    }
  }
}
