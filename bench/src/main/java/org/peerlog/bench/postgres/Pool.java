package org.peerlog.bench.postgres;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import javax.sql.DataSource;

/** Fixed connections, lent in order of arrival; the warmest goes first. */
final class Pool {
  /** Something done with a connection. */
  interface Use<T> {
    T apply(Connection connection) throws SQLException;
  }

  private final Deque<Connection> idle = new ConcurrentLinkedDeque<>();
  private final Semaphore turns;

  Pool(DataSource database, int size) throws SQLException {
    turns = new Semaphore(size, true);
    for (int i = 0; i < size; i++) {
      idle.push(database.getConnection());
    }
  }

  <T> T with(Duration patience, Use<T> use) throws IOException {
    try {
      if (!turns.tryAcquire(patience.toNanos(), TimeUnit.NANOSECONDS)) {
        throw new IOException("no connection came free by the deadline");
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    Connection connection = idle.pop();
    try {
      return use.apply(connection);
    } catch (SQLException e) {
      throw new IOException(e.getMessage(), e);
    } finally {
      idle.push(connection);
      turns.release();
    }
  }

  void close() {
    for (Connection connection : idle) {
      try {
        connection.close();
      } catch (SQLException _) {
        // The server has gone, and the connection with it.
      }
    }
  }
}
