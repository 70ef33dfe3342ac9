package org.peerlog.acceptance.abuse;

import static org.peerlog.acceptance.abuse.Target.list;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SequencedMap;
import java.util.function.Function;
import org.peerlog.datalog.value.SizeLimits;

/**
 * Makes well-formed requests that are as costly as a token can make them. Each kind draws its sizes
 * over several orders of magnitude, so that some fall just inside any limit and some far outside.
 */
final class Attacks {
  private static final int MOST_BODY_BYTES = 16_000_000;

  static final SequencedMap<String, Function<Attacks, Request>> KINDS = new LinkedHashMap<>();

  static {
    KINDS.put("rows", Attacks::manyRows);
    KINDS.put("constant-in-rows", Attacks::constantInRows);
    KINDS.put("stored-value-in-rows", Attacks::storedValueInRows);
    KINDS.put("large-values", Attacks::distinctLargeValues);
    KINDS.put("made-values", Attacks::madeValues);
    KINDS.put("bindings", Attacks::largeBindings);
    KINDS.put("wide-call", Attacks::wideCall);
    KINDS.put("aggregate", Attacks::aggregate);
    KINDS.put("recursion", Attacks::endlessRecursion);
    KINDS.put("ordered", Attacks::ordered);
    KINDS.put("proof", Attacks::proof);
    KINDS.put(
        "query-text", attacks -> attacks.ask("POST /query", attacks.costlyRules() + "?- goal()."));
    KINDS.put(
        "explain", attacks -> attacks.ask("POST /explain", attacks.costlyRules() + "?- goal()."));
    KINDS.put("patterns", Attacks::manyPatterns);
    KINDS.put("versions", Attacks::oldVersions);
    KINDS.put("program", Attacks::program);
    KINDS.put(
        "installed-rules",
        attacks ->
            attacks.ask("POST /query", "?- goal@%s().".formatted(attacks.pick(Target.HOSTILE))));
    KINDS.put("write", Attacks::write);
    KINDS.put("longest-facts", Attacks::longestFacts);
    KINDS.put("parameters", Attacks::parameters);
    KINDS.put("csv", Attacks::csv);
    KINDS.put("download", Attacks::download);
  }

  /** Those that {@link AbuseIT} does not send. Each has once stopped or stalled a node. */
  static final SequencedMap<String, Function<Attacks, Request>> LATER_KINDS = new LinkedHashMap<>();

  static {
    LATER_KINDS.put("hub", Attacks::hub);
    LATER_KINDS.put("heavy-write", Attacks::heavyWrite);
    LATER_KINDS.put("defaults", Attacks::defaults);
    LATER_KINDS.put("planning", Attacks::planning);
  }

  private final Random random;

  Attacks(Random random) {
    this.random = random;
  }

  /** Many seeds reach one subgoal, which has as many children. */
  private Request hub() {
    int side = size(10, 250);
    return query(
        list(side, "", i -> "d(" + i + ").")
            + """
            r(0,A,B,Y) :- d(A), d(B), r(1,0,0,Y).
            r(1,0,0,7).
            r(1,0,0,Y) :- d(A), d(B), r(2,A,B,Y).
            r(2,A,B,Y) :- d(A), d(B), r(3,0,0,Y).
            r(L,0,0,Y) :- d(L), L > 2, L < %1$d, M = L + 1, r(M,0,0,Y).
            r(%1$d,0,0,7).
            ?- d(A), d(B), r(0,A,B,Y).\
            """
                .formatted(side - 1));
  }

  /** A modest body that its twelve indexes make about as heavy as a write may be. */
  private Request heavyWrite() {
    int rows = size(100, 30_000);
    String value = "x".repeat(Math.min(SizeLimits.TEXT_BYTES, size(1 << 16, 10 << 20) / rows));
    return Request.ofOwner(
        "POST /facts",
        "{\"%s\": {\"indexed\": [%s]}}"
            .formatted(
                pick(List.of("add", "remove")),
                list(rows, ",", i -> "[%d,%d,2,\"%s\"]".formatted(i % 100, i / 100, value))));
  }

  /** New columns whose defaults would make each of 100,000 facts too long. */
  private Request defaults() {
    String columns =
        list(size(5, 60), "", i -> ", c%d: text = \"%s\"".formatted(i, "d".repeat(8000)));
    return Request.ofOwner(
        "PUT /rules", Target.RULES.replace("quantity: int)", "quantity: int" + columns + ")"));
  }

  /** Each call has the planner order the rest of the body again. */
  private Request planning() {
    int calls = size(2, 50);
    return query(
        "?- %s, %s."
            .formatted(
                list(calls, ",", i -> "r@%s(X%d,X%d)".formatted(peer(), i, i + 1)),
                list(size(1, 190), ",", i -> "0+".repeat(190) + "X" + calls + "!=" + i)));
  }

  /** It names many peers that are nobody, and waits for one whose node never answers. */
  Request waiting() {
    return Request.ofAuditor(
        "POST /query",
        list(10, "", i -> "d(\"" + i + "\").")
            + """
            r(X) :- one@oscar(X).
            r(X) :- d(A), d(B), d(C), Name = concat(concat(A, B), concat(C, "%s")), one@Name(X).
            ?- r(X).\
            """
                .formatted("\u0436".repeat(124)),
        Request.fields(),
        Duration.ofMinutes(10));
  }

  /** Large rules, of which no two are the same. */
  Request largeRules() {
    return Request.ofOwner(
        "PUT /rules",
        Target.RULES
            + list(size(1000, 10_000), "", i -> "k(%1$d,%1$d,%1$d,%1$d).".formatted(i))
            + "%"
            + random.nextLong()
            + "x".repeat(700_000));
  }

  private Request manyRows() {
    return query("?- n(X), n@%s(Y), n(Z), Z < %d.".formatted(peer(), size(1, 1000)));
  }

  private Request constantInRows() {
    String copies = list(around(3, 100), ", ", i -> "T" + i + " = T");
    return query(
        "?- T = %s, %s, n(X), n(Y), Y < %d."
            .formatted(text(MOST_BODY_BYTES), copies, size(1, 1000)));
  }

  private Request storedValueInRows() {
    return query(
        random.nextBoolean()
            ? "?- note@%s(%d, Body), n(X), n(Y).".formatted(peer(), note())
            : "?- echo@%s(%d, Body, X), n(Y), Y < %d.".formatted(peer(), note(), size(1, 100)));
  }

  private Request distinctLargeValues() {
    return query(
        pick(List.of(
                "?- document@%s(I, Body).",
                "?- document(I, Body), document@%s(J, Other).",
                "?- n(X), document@%s(I, Body), document(J, Body).",
                "?- document(I, Body), not unindexed@%s(_, Body, I)."))
            .formatted(peer()));
  }

  private Request madeValues() {
    return query(
        pick(
            List.of(
                "t(\"a\"). t(Y) :- t(X), Y = concat(X, \"a\"). t(Y) :- t(X), Y = concat(X, \"b\")."
                    + " ?- t(X).",
                "t(Y) :- note(2, X), Y = upper(X). t(Y) :- t(X), Y = concat(X, \"b\"). ?- t(X).",
                "?- note(4, Body), n(X), n(Y), T = upper(Body), contains(T, \"Y\").",
                "?- note(4, Body), n(X), n(Y), T = upper(Body), not unindexed@acme(_, T, X).")));
  }

  private Request largeBindings() {
    return query(
        "f(P) :- n(A), n(B), Q = A * 1000 + B, unindexed@%s(P, %s, Q). ?- f(P)."
            .formatted(peer(), text(2_000_000)));
  }

  private Request wideCall() {
    return query(
        "?- A = %s, wide@%s(%s).".formatted(text(MOST_BODY_BYTES), peer(), inSomeColumns("A")));
  }

  private Request parameters() {
    ObjectNode fields = Request.fields();
    fields
        .putObject("parameters")
        .put("p", "x".repeat(around(SizeLimits.TEXT_BYTES, MOST_BODY_BYTES)));
    String query =
        list(
                size(1, 1000),
                "\n",
                _ -> "q(X) :- n(X), not wide@%s(%s).".formatted(peer(), inSomeColumns("$p")))
            + "?- q(X), not longest@%s(X, $p, $p, $p, $p).".formatted(peer());
    return Request.ofAuditor("POST /query", query, fields, deadline());
  }

  /** The arguments of {@code wide}. Four of the longest texts just fit in a binding. */
  private String inSomeColumns(String term) {
    int count = around(4, 64);
    return list(64, ",", i -> i < count ? term : "_");
  }

  /** Facts at the limits come and go, or are read. */
  private Request longestFacts() {
    if (random.nextInt(3) == 0) {
      return query("?- longest@%s(I, A, B, C, D), n(X).".formatted(peer()));
    }
    String text = "x".repeat(SizeLimits.TEXT_BYTES - 3);
    String rows =
        list(
            size(1, 200),
            ",",
            i -> "[%d,%s]".formatted(i, list(4, ",", _ -> '"' + text + i + '"')));
    return Request.ofOwner(
        "POST /facts",
        "{\"%s\": {\"longest\": [%s]}}".formatted(pick(List.of("add", "remove")), rows));
  }

  private Request aggregate() {
    return query(
        pick(List.of(
                "?- N = count { X, Y, Z : n(X), n@%s(Y), n(Z) }.",
                "?- N = max { Body, X, Y : document@%s(_, Body), n(X), n(Y) }.",
                "?- n(X), N = count { Body, X : document(_, Body), n@%s(X) }.",
                "?- n(X), n(Y), N = min { Body : document(_, Body), n(X) }, n@%s(N)."))
            .formatted(peer()));
  }

  private Request endlessRecursion() {
    return query(
        pick(List.of(
                "?- up@%s(X).",
                "?- up(X), up@%s(X), X < 0.",
                "q(0). q(Y) :- q(X), n@%s(Z), Y = X * 1000 + Z + 1. ?- q(X).",
                "?- n(A), n(B), n(C), n(D), A + B + C + D < 0, n@%s(A)."))
            .formatted(peer()));
  }

  private Request ordered() {
    return query(
        pick(List.of(
                "?- n(X), n(Y), n@%s(Z) order by Z desc.",
                "?- n(X), document@%s(I, Body) order by Body limit 100000."))
            .formatted(peer()));
  }

  private Request proof() {
    ObjectNode fields = Request.fields();
    fields.putArray("row");
    String query =
        switch (random.nextInt(3)) {
          case 0 -> "?- doubling@%s(%d).".formatted(peer(), size(1, 1000));
          case 1 -> "?- chain@%s(%d, %d, _).".formatted(peer(), note(), size(1, 1000));
          default ->
              "w(%s) :- A = %s. ?- w(%s)."
                  .formatted(
                      inSomeColumns("A").replace('_', '1'),
                      text(MOST_BODY_BYTES),
                      list(64, ", ", _ -> "_"));
        };
    return Request.ofAuditor("POST /why", query, fields, deadline());
  }

  /** Each call has its own binding pattern, so the callee makes a plan for each. */
  private Request manyPatterns() {
    String peer = peer();
    return query(
        list(
                size(10, 5000),
                "\n",
                _ ->
                    "q() :- wide@%s(%s)."
                        .formatted(peer, list(64, ",", _ -> random.nextBoolean() ? "a" : "_")))
            + "?- q().");
  }

  private Request oldVersions() {
    ObjectNode fields = Request.fields();
    ObjectNode versions = fields.putObject("as_of");
    Target.HOSTILE.forEach(peer -> versions.put(peer, size(1, 2000)));
    for (int left = size(1, 300_000); left > 1; left--) {
      versions.put(colliding(left), 1);
    }
    return Request.ofAuditor("POST /query", "?- n@mallory(1), n@trudy(1).", fields, deadline());
  }

  private Request program() {
    String more =
        switch (random.nextInt(4)) {
          case 0 ->
              list(
                      size(1, 20_000),
                      "\n",
                      i -> ".decl d%1$d(a: int, b: int). .index d%1$d(b).".formatted(i))
                  + "goal().";
          case 1 ->
              list(
                      size(1, 2000),
                      "\n",
                      i -> ".export log to %s.".formatted(list(20, ", ", j -> "p" + i + "x" + j)))
                  + "goal().";
          default -> costlyRules();
        };
    return Request.ofOwner(
        random.nextInt(4) == 0 ? "POST /rules/check" : "PUT /rules",
        Target.RULES + more + " .export goal.");
  }

  /** They define {@code goal()}. Rules that are over the limit mostly get another try. */
  private String costlyRules() {
    String rules = anyCostlyRules();
    while (rules.length() > SizeLimits.SOURCE_BYTES - Target.RULES.length()
        && random.nextInt(8) > 0) {
      rules = anyCostlyRules();
    }
    return rules;
  }

  private String anyCostlyRules() {
    return switch (random.nextInt(6)) {
      case 0 ->
          list(size(10, 130_000), "\n", i -> "k(\"%s\").".formatted(colliding(i)))
              + "goal() :- k(X), k(Y), X < Y, n(X).";
      case 1 ->
          list(size(10, 60_000), "\n", i -> "r%1$s(). goal() :- r%1$s().".formatted(colliding(i)));
      case 2 -> {
        String body = list(size(10, 250), ", ", i -> "n(X" + i + ")");
        yield list(size(1, 700), "\n", i -> "k(%d) :- %s.".formatted(i, body)) + "goal() :- k(1).";
      }
      case 3 -> {
        String body =
            list(
                size(2, 250),
                ", ",
                i -> "wide@acme(%s)".formatted(list(64, ",", j -> "V" + (i * 32 + j))));
        yield list(size(1, 30), "\n", i -> "goal() :- n(%d), %s.".formatted(i, body));
      }
      case 4 ->
          list(
                  size(10, 60_000),
                  "\n",
                  i -> "p%1$d(X) :- p%2$d(X). p%2$d(%1$d).".formatted(i, i + 1))
              + "goal() :- p0(_X), _X < 0.";
      default -> layers(size(2, 40));
    };
  }

  /** Each layer calls the next in two ways, which doubles the binding patterns. */
  private static String layers(int count) {
    String free = list(count, ",", i -> "X" + i);
    return list(
            count,
            "\n",
            layer ->
                "r%1$d(%2$s) :- r%3$d(%2$s). r%1$d(%2$s) :- r%3$d(%4$s), X%1$d = 1."
                    .formatted(
                        layer, free, layer + 1, list(count, ",", i -> i == layer ? "1" : "X" + i)))
        + "r%d(%s). goal() :- r0(%s), %s."
            .formatted(
                count, list(count, ",", _ -> "1"), free, list(count, ", ", i -> "n(X" + i + ")"));
  }

  private Request write() {
    int rows = size(1, 1_000_000);
    String value = text(MOST_BODY_BYTES / rows - 14);
    boolean isIndexed = random.nextBoolean();
    String all =
        list(
            rows,
            ",",
            i ->
                isIndexed
                    ? "[" + i % 100 + "," + i / 100 + ",1," + value + "]"
                    : "[" + i + "," + value + "]");
    return Request.ofOwner(
        "POST /facts",
        "{\"%s\": {\"%s\": [%s]}}"
            .formatted(pick(List.of("add", "remove")), isIndexed ? "indexed" : "upload", all));
  }

  private Request csv() {
    int rows = size(1, 200_000);
    String value = "x".repeat(around(SizeLimits.TEXT_BYTES, 2 * MOST_BODY_BYTES / rows));
    return random.nextBoolean()
        ? Request.ofOwner(
            "POST /facts/upload", "id,body\n" + list(rows, "\n", i -> i + "," + value))
        : Request.ofOwner(
            "POST /facts/indexed",
            "a,b,c,d\n" + list(rows, "\n", i -> i % 100 + "," + i / 100 + ",1," + value));
  }

  private Request download() {
    return Request.ofOwner(
        pick(
            List.of("GET /rules", "GET /relations", "GET /backup", "GET /disclosures?limit=10000")),
        "");
  }

  private Request query(String text) {
    return ask("POST /query", text);
  }

  private Request ask(String line, String text) {
    return Request.ofAuditor(line, text, Request.fields(), deadline());
  }

  private Duration deadline() {
    return Duration.ofMillis(size(500, 10_000));
  }

  /**
   * Quoted alike for rules and for JSON, and of at most about so many bytes even if it is quoted
   * again.
   */
  private String text(int mostBytes) {
    Map.Entry<String, Integer> unit =
        pick(
            List.of(
                Map.entry("x", 1),
                Map.entry("x", 1),
                Map.entry("\u20ac", 3),
                Map.entry("\\u0001", 7)));
    int atLimit = SizeLimits.TEXT_BYTES / (unit.getValue() == 3 ? 3 : 1);
    return '"'
        + unit.getKey().repeat(around(atLimit, Math.max(1, mostBytes / unit.getValue())))
        + '"';
  }

  /** All of these have the same {@link String#hashCode}. */
  private static String colliding(int number) {
    return list(19, "", bit -> (number >> bit & 1) == 0 ? "Aa" : "BB");
  }

  private int note() {
    return random.nextInt(Target.NOTE_BYTES.size());
  }

  private String peer() {
    return pick(Target.PEERS);
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /**
   * Half of the time just at a limit, and otherwise one more or any size. None is over the most.
   */
  int around(int limit, int most) {
    int draw = random.nextInt(8);
    return Math.min(most, draw < 4 ? limit : draw == 4 ? limit + 1 : size(1, most));
  }

  /** Any order of magnitude may come, and the larger ones more often. */
  int size(int least, int most) {
    return (int)
        Math.round(least * Math.pow((double) most / least, Math.sqrt(random.nextDouble())));
  }
}
