package org.peerlog.bench.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.peerlog.keelworks.Ask;
import org.peerlog.keelworks.Keelworks;
import org.peerlog.keelworks.Relation;
import org.peerlog.keelworks.graph.Parts;

/** The questions and writes in SQL, over the functions in {@code tables.sql}. */
final class Sql {
  /**
   * A prepared query. It has three columns, of which the answer uses the first {@code width}, and a
   * last row that starts with null and ends with each peer's writes in the same snapshot.
   */
  record Question(String text, int width, List<String> parameters) {
    Question {
      text =
          "(%s) UNION ALL SELECT NULL, NULL, string_agg(writes::text, ',' ORDER BY peer) FROM progress"
              .formatted(text);
    }
  }

  /** Fails the whole write, by breaking NOT NULL, unless it is the peer's next. */
  static final String ADVANCE =
      "UPDATE progress SET writes = CASE WHEN writes = ? THEN writes + 1 END WHERE peer = ?";

  private Sql() {}

  static Question question(Ask ask, Keelworks world) {
    int peer = ask.subject() == Parts.NONE ? ask.origin() : Parts.maker(ask.subject());
    String maker = world.peers().get(peer);
    String part = Parts.name(ask.subject());
    List<String> both = List.of(part, maker, Parts.name(ask.other()), maker);
    String sources = "SELECT part, maker, '' FROM sources(?, ?)";
    String products = "SELECT id, '', '' FROM product WHERE maker = ?";
    String tainted = "SELECT part, '', '' FROM tainted(?)";
    return switch (ask.form()) {
      case AUDIT, PLAIN, LEFT_RECURSIVE ->
          new Question(
              "SELECT s.part, s.maker, t.status FROM sources(?, ?) s, status(s.part, s.maker) t",
              3,
              List.of(part, maker));
      case PORTFOLIO -> throw new IllegalArgumentException("only Peerlog has the portfolio");
      case WHERE_USED ->
          new Question(
              """
              WITH RECURSIVE used AS (
                SELECT * FROM users(?) UNION SELECT u.* FROM used, users(used.part) u)
              SELECT part, maker, '' FROM used\
              """,
              2,
              List.of(part));
      case TAINTED -> new Question(products + " INTERSECT " + tainted, 1, List.of(maker, maker));
      case CLEAN -> new Question(products + " EXCEPT " + tainted, 1, List.of(maker, maker));
      case COMMON -> new Question(sources + " INTERSECT " + sources, 2, both);
      case ONLY_IN_ONE -> new Question(sources + " EXCEPT " + sources, 2, both);
      case COUNTS ->
          new Question(
              """
              SELECT c.part, c.maker,
                (SELECT count(*)::text FROM sources(c.part, c.maker) s, status(s.part, s.maker) t
                 WHERE t.status = 'uncertified')
              FROM (SELECT DISTINCT * FROM components(?, ?)) c\
              """,
              3,
              List.of(part, maker));
    };
  }

  /** Moves a member's rows into the warehouse from {@code source}, which has the CSV's columns. */
  static String insert(Relation relation, String source, String maker) {
    String owner = "'" + maker + "'";
    return switch (relation) {
      case ROUTING -> "INSERT INTO bom SELECT *, %s, %s FROM %s".formatted(owner, owner, source);
      case PART, PRODUCT, BOM, SUBSTITUTE ->
          "INSERT INTO %s SELECT *, %s FROM %s".formatted(relation.id(), owner, source);
      case CERTIFICATE, WAIVER, APPROVAL ->
          "INSERT INTO %s SELECT * FROM %s".formatted(relation.id(), source);
      case SEALED, KIT, CONSUMABLE, PACK, SOLD, RAW, CONCESSION ->
          throw new IllegalArgumentException("the warehouse keeps no " + relation.id());
    };
  }

  /** The warehouse's table for a member's relation. */
  static String table(Relation relation) {
    return relation == Relation.ROUTING ? Relation.BOM.id() : relation.id();
  }

  static String resource(String name) throws IOException {
    try (InputStream in = requireNonNull(Sql.class.getResourceAsStream(name))) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }
}
