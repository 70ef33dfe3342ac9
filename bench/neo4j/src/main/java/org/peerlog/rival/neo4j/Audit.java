package org.peerlog.rival.neo4j;

import java.io.IOException;
import java.time.LocalDate;
import org.neo4j.graphdb.Result;
import org.neo4j.graphdb.Result.ResultRow;

/**
 * The ways of asking the audit, in Cypher. With DISTINCT straight after it, each pattern is planned
 * as a breadth-first search. Under the standard rules, Java words the findings, which is cheaper.
 */
enum Audit {
  MAIN_JOB(
      /* hasSubject= */ false,
      """
      RETURN p.id AS part, p.maker AS maker,
        CASE WHEN (p.expires >= 20270101 AND p.standard IN $accepted[p.maker])
          OR p.approval >= 20270101 OR p.waiver >= 20270101
        THEN 'certified' ELSE 'uncertified' END AS status
      """) {
    @Override
    void send(Result result, String subject, Lines lines) throws IOException {
      forEach(result, row -> lines.accept(partAndMaker(row) + row.getString("status")));
    }
  },

  STANDARD_QUERY(
      /* hasSubject= */ false,
      """
      RETURN p.id AS part, p.maker AS maker, p.standard AS standard, p.expires AS expires
      """) {
    @Override
    void send(Result result, String subject, Lines lines) throws IOException {
      forEach(result, row -> lines.accept(partAndMaker(row) + status(row)));
    }
  },

  /**
   * The same rows as Peerlog's form. One database need not doubt its own bills, and is spared the
   * check that each leads to something raw.
   */
  UPSTREAM_FORM(
      /* hasSubject= */ true,
      """
      RETURN p.id AS part, p.maker AS maker, p.standard AS standard, p.expires AS expires,
        CASE WHEN EXISTS { (p)-[:USES]->() } THEN 'bill' WHEN p.raw THEN 'raw' ELSE '' END AS basis
      """) {
    @Override
    void send(Result result, String subject, Lines lines) throws IOException {
      var product = new StringBuilder();
      long[] findings = {0};
      forEach(
          result,
          row -> {
            String line = formRow(row);
            if (row.getString("part").equals(subject)) {
              product.append(line);
            } else {
              findings[0] += line.endsWith(FINDING) ? 1 : 0;
              lines.accept(line);
            }
          });
      if (findings[0] > 0) {
        product.append("contains ").append(findings[0]);
        product.append(findings[0] == 1 ? " finding" : " findings");
      }
      lines.accept(product.toString());
    }
  };

  private static final int TODAY = 20270101;
  private static final String FINDING = ",finding,";

  private static final String OWN_SOURCES =
      """
      MATCH (:Part {id: $subject})-[:USES|FOLLOWS*0..]->(a)
      WITH DISTINCT a
      MATCH (a)-[:USES|LISTS]->(p)
      """;

  private final String usual;
  private final String withOwnSources;

  Audit(boolean hasSubject, String rows) {
    usual =
        "MATCH (:Part {id: $subject})-[:USES*%d..]->(p) WITH DISTINCT p %s"
            .formatted(hasSubject ? 0 : 1, rows);
    withOwnSources =
        hasSubject
            ? "CALL () { %s RETURN p UNION MATCH (p:Part {id: $subject}) RETURN p } %s"
                .formatted(OWN_SOURCES, rows)
            : OWN_SOURCES + "WITH DISTINCT p " + rows;
  }

  String cypher(boolean hasOwnSources) {
    return hasOwnSources ? withOwnSources : usual;
  }

  /** Takes each row as its cells, joined by commas. */
  interface Lines {
    void accept(String cells) throws IOException;
  }

  private interface RowAction {
    void accept(ResultRow row) throws IOException;
  }

  abstract void send(Result result, String subject, Lines lines) throws IOException;

  private static void forEach(Result result, RowAction action) throws IOException {
    result.accept(
        row -> {
          action.accept(row);
          return true;
        });
  }

  private static String partAndMaker(ResultRow row) {
    return row.getString("part") + ',' + row.getString("maker") + ',';
  }

  /** Every cell but the note. */
  private static String formRow(ResultRow row) {
    String status = status(row);
    String basis = row.getString("basis");
    String standard = row.getString("standard");
    return partAndMaker(row)
        + status
        + (standard == null ? ",,," : ',' + standard + ',' + expiry(row) + ',')
        + basis
        + (status.equals("certified") && !basis.isEmpty() ? ",pass," : FINDING);
  }

  private static String status(ResultRow row) {
    String standard = row.getString("standard");
    if (standard == null) {
      return "no certificate";
    }
    if (!standard.equals("AS9100")) {
      return "standard not accepted: " + standard;
    }
    return row.getNumber("expires").intValue() >= TODAY ? "certified" : "expired on " + expiry(row);
  }

  private static String expiry(ResultRow row) {
    int date = row.getNumber("expires").intValue();
    return LocalDate.of(date / 10_000, date / 100 % 100, date % 100).toString();
  }
}
