package dev.semel.receiver;

import java.lang.reflect.Method;
import java.sql.Array;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * The setting of PostgreSQL's driver that says when a statement gets a name in the session. It is
 * reached by reflection, since an application server may hide the driver's classes from a service.
 */
final class PrepareThreshold {
  private final Class<?> driverConnection;
  private final Method getter;
  private final Method setter;

  private PrepareThreshold(Class<?> driverConnection) throws NoSuchMethodException {
    this.driverConnection = driverConnection;
    this.getter = driverConnection.getMethod("getPrepareThreshold");
    this.setter = driverConnection.getMethod("setPrepareThreshold", int.class);
  }

  /** Finds the driver behind a pool's connection. It runs no statement. */
  static PrepareThreshold of(Connection connection) throws SQLException {
    // Pools wrap connections and statements, but hand out the driver's own arrays.
    Array array = connection.createArrayOf("int4", new Object[0]);
    array.free();
    for (Class<?> witness : new Class<?>[] {array.getClass(), PrepareThreshold.class}) {
      PrepareThreshold found = seenBy(witness.getClassLoader());
      if (found != null && connection.isWrapperFor(found.driverConnection)) {
        return found;
      }
    }
    throw new SQLException("the receiver needs connections from PostgreSQL's own JDBC driver");
  }

  private static @Nullable PrepareThreshold seenBy(@Nullable ClassLoader loader) {
    try {
      return new PrepareThreshold(Class.forName("org.postgresql.PGConnection", false, loader));
    } catch (ClassNotFoundException | NoSuchMethodException absent) {
      return null;
    }
  }

  /** Sets the connection's threshold, and returns the one that it had. */
  int exchange(Connection connection, int threshold) throws SQLException {
    Object driver = connection.unwrap(driverConnection);
    try {
      int found = (Integer) getter.invoke(driver);
      setter.invoke(driver, threshold);
      return found;
    } catch (ReflectiveOperationException e) {
      throw new SQLException("cannot set the driver's prepare threshold", e);
    }
  }
}
