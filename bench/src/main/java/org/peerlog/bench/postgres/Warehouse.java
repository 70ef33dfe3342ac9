package org.peerlog.bench.postgres;

import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.IntStream;
import javax.sql.DataSource;
import org.peerlog.bench.drive.Parallel;
import org.peerlog.keelworks.Facts;
import org.peerlog.keelworks.Keelworks;
import org.peerlog.keelworks.Practice;
import org.peerlog.keelworks.Relation;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/** Copies every member's facts into one database, then indexes and vacuums it. */
final class Warehouse {
  private static final int CONNECTIONS = 8;

  private final Keelworks world;
  private final DataSource database;

  Warehouse(Keelworks world, DataSource database) {
    this.world = world;
    this.database = database;
  }

  /** Returns the number of facts sent, which is 0 if the load had been finished before. */
  long load() throws IOException, SQLException {
    if (isLoaded()) {
      return 0;
    }
    execute(Sql.resource("tables.sql"));
    int peers = world.scale().peers();
    long rows = Parallel.sum(IntStream.range(0, peers).boxed().toList(), CONNECTIONS, this::copy);
    List<String> indexes =
        Sql.resource("indexes.sql").lines().filter(line -> !line.startsWith("--")).toList();
    Parallel.sum(indexes, CONNECTIONS, this::execute);
    execute(
        """
        ALTER TABLE bom ADD FOREIGN KEY (part) REFERENCES part (id) NOT VALID;
        CREATE TABLE progress (peer int PRIMARY KEY, writes int NOT NULL) WITH (fillfactor = 50);
        INSERT INTO progress SELECT generate_series(0, %s), 0\
        """
            .formatted(peers - 1));
    execute("VACUUM (FREEZE, ANALYZE)");
    execute("CHECKPOINT");
    return rows;
  }

  private long copy(int peer) throws IOException, SQLException {
    String maker = world.peers().get(peer);
    Practice practice = world.practice(peer);
    long rows = 0;
    try (Connection connection = database.getConnection();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      for (Relation relation : Facts.relations(world, peer)) {
        if (relation == Relation.SOLD) {
          continue;
        }
        statement.execute(
            "CREATE TEMP TABLE incoming AS SELECT %s FROM %s LIMIT 0"
                .formatted(relation.header(), Sql.table(relation)));
        try (var out =
            new PGCopyOutputStream(
                connection.unwrap(PGConnection.class),
                "COPY incoming FROM STDIN (FORMAT csv, HEADER)")) {
          rows += Facts.write(world, peer, relation, out);
        }
        statement.execute(Sql.insert(relation, "incoming", maker) + "; DROP TABLE incoming");
      }
      for (String standard : practice.standards()) {
        statement.execute("INSERT INTO accepted VALUES ('%s', '%s')".formatted(maker, standard));
      }
      if (practice.substitutes()) {
        statement.execute("INSERT INTO substituting VALUES ('%s')".formatted(maker));
      }
      connection.commit();
    }
    return rows;
  }

  private boolean isLoaded() throws SQLException {
    try (Connection connection = database.getConnection();
        ResultSet tables = connection.getMetaData().getTables(null, "public", "progress", null)) {
      return tables.next();
    }
  }

  private long execute(String sql) throws SQLException {
    try (Connection connection = database.getConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
      return 1;
    }
  }
}
