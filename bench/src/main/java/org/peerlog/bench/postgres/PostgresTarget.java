package org.peerlog.bench.postgres;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import javax.sql.DataSource;
import org.peerlog.bench.check.Digest;
import org.peerlog.bench.drive.Reply;
import org.peerlog.bench.drive.Target;
import org.peerlog.bench.report.Outcome;
import org.peerlog.bench.report.Work;
import org.peerlog.keelworks.Ask;
import org.peerlog.keelworks.Keelworks;
import org.peerlog.keelworks.Relation;
import org.peerlog.keelworks.Writes;

/** The warehouse, through prepared statements. Writes have their own pool, so they never queue. */
final class PostgresTarget implements Target {
  static final String NODE = "postgres";

  private static final int WRITERS = 16;
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);

  private final Keelworks world;
  private final Pool readers;
  private final Pool writers;

  PostgresTarget(Keelworks world, DataSource database, int connections) throws SQLException {
    this.world = world;
    readers = new Pool(database, connections);
    writers = new Pool(database, WRITERS);
  }

  @Override
  public Reply ask(Ask ask, Duration deadline) {
    Sql.Question question = Sql.question(ask, world);
    try {
      return readers.with(
          deadline,
          connection -> {
            try (var query = prepare(connection, question.text(), question.parameters())) {
              query.setQueryTimeout((int) Math.ceilDiv(deadline.toMillis(), 1000));
              return read(query.executeQuery(), question.width(), ask.form() == Ask.Form.COUNTS);
            }
          });
    } catch (IOException e) {
      return new Reply.Miss(Outcome.FAILED, String.valueOf(e.getMessage()));
    }
  }

  @Override
  public int writesTaken(int peer) throws IOException {
    return writers.with(
        WRITE_TIMEOUT,
        connection -> {
          try (var query =
              prepare(connection, "SELECT writes FROM progress WHERE peer = ?", List.of(peer))) {
            ResultSet row = query.executeQuery();
            return row.next() ? row.getInt(1) : 0;
          }
        });
  }

  /** The statements travel together and commit as one transaction. */
  @Override
  public void write(int peer, int k, Writes.Write write) throws IOException {
    var statements = new ArrayList<>(List.of(Sql.ADVANCE));
    var parameters = new ArrayList<Object>(List.of(k, peer));
    for (Writes.Fact fact : write.remove()) {
      String match =
          Arrays.stream(fact.relation().header().split(",", -1))
              .collect(joining(" = ? AND ", " WHERE ", " = ?"));
      statements.add("DELETE FROM " + Sql.table(fact.relation()) + match);
      parameters.addAll(fact.values());
    }
    for (Writes.Fact fact : write.add()) {
      int before = parameters.size();
      parameters.addAll(fact.values());
      if (fact.relation() == Relation.ROUTING || fact.relation() == Relation.BOM) {
        // The warehouse's bom ends with the supplier and the maker, and amendments are in house.
        parameters.addAll(Collections.nCopies(4 - fact.values().size(), world.peers().get(peer)));
      }
      String marks = String.join(", ", Collections.nCopies(parameters.size() - before, "?"));
      statements.add("INSERT INTO %s VALUES (%s)".formatted(Sql.table(fact.relation()), marks));
    }
    writers.with(
        WRITE_TIMEOUT,
        connection -> {
          try (var all = prepare(connection, String.join("; ", statements), parameters)) {
            return all.execute();
          }
        });
  }

  @Override
  public String nodeOf(int peer) {
    return NODE;
  }

  @Override
  public void close() {
    readers.close();
    writers.close();
  }

  private static Reply read(ResultSet rows, int width, boolean endsWithCount) throws SQLException {
    var digest = new Digest.Builder();
    int[] taken = {};
    while (rows.next()) {
      if (rows.getBytes(1) == null) {
        taken =
            Arrays.stream(rows.getString(3).split(",", -1)).mapToInt(Integer::parseInt).toArray();
        continue;
      }
      for (int column = 1; column <= width; column++) {
        if (endsWithCount && column == width) {
          digest.integer(Long.parseLong(rows.getString(column)));
        } else {
          digest.text(rows.getBytes(column));
        }
      }
      digest.endRow();
    }
    return new Reply.Complete(digest.build(), taken, Work.NONE);
  }

  /** The driver keeps each text prepared on the server, for each connection. */
  private static PreparedStatement prepare(Connection connection, String sql, List<?> parameters)
      throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    for (int i = 0; i < parameters.size(); i++) {
      statement.setObject(i + 1, parameters.get(i));
    }
    return statement;
  }
}
