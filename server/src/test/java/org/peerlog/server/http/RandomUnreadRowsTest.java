package org.peerlog.server.http;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerlog.client.StandardRules;

/**
 * After any write that is taken, each notice, input and declaration counts for the real part that
 * it is about. The model has real parts, and each night some tables are exported, each in a
 * spelling of its own. It knows which spellings are one part, and nothing of how the gate tells.
 */
class RandomUnreadRowsTest {
  private static final List<String> TABLES =
      List.of("part", "raw", "bom", "notice", "declaration", "lot_input");
  private static final List<List<String>> SPELLINGS =
      List.of(
          List.of("00417", "417", "417.0"),
          List.of("HINGE-A", "hinge-a", "HINGE A"),
          List.of("TAPE-09", "TAPE-9", "TAPE09"),
          List.of("LATCH", "Latch", "L.A.T.C.H"));
  private static final List<String> SUPPLIERS = List.of("acme", "acme", "Alder", "smelt");
  private static final List<String> START =
      FactChange.of("product,DOOR outside,Alder shipment,DOOR,S-1,Air,@-9").added();

  /** For each table, the real parts that it has rows about, each with its spelling there. */
  private Map<String, Map<Integer, String>> stored = new HashMap<>();

  /** Each real part and spelling that the bill has had. The shipped door may hold any of them. */
  private final Set<Map.Entry<Integer, String>> everBuilt = new HashSet<>();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 4));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyRowCountsForItsPart(int seed, @TempDir Path folder) throws Exception {
    var random = new Random(seed);
    int refused = 0;
    int taken = 0;
    TABLES.forEach(table -> stored.put(table, Map.of()));
    try (var acme = new StoredPeer(folder)) {
      acme.set(StandardRules.text(), START);
      for (int night = 0; night < 300; night++) {
        Map<String, Map<Integer, String>> next = nextNight(random);
        List<String> facts = factsOf(next);
        List<String> sections =
            TABLES.stream()
                .filter(
                    table ->
                        !rowsOf(next, table).equals(rowsOf(stored, table))
                            || table.equals("part")
                            || random.nextBoolean())
                .map(table -> StoredPeer.section("replace", table, facts))
                .toList();
        TestApi.Reply reply = acme.load("?allow_withdrawals=true&allow_removals=true", sections);
        String what =
            "night %d: %s to %s: %s".formatted(night, stored, next, reply.response().body());
        if (reply.status() == 200) {
          assertThat(unread(next)).as(what).isEmpty();
          stored = next;
          rowsOf(next, "bom").forEach((part, name) -> everBuilt.add(Map.entry(part, name)));
          taken++;
        } else {
          assertThat(isTidy(next)).as(what).isFalse();
          refused++;
        }
      }
    }
    assertThat(List.of(refused, taken)).allMatch(count -> count > 40);
  }

  private Map<String, Map<Integer, String>> nextNight(Random random) {
    Map<String, Map<Integer, String>> next = new HashMap<>();
    stored.forEach((table, rows) -> next.put(table, new HashMap<>(rows)));
    for (int edits = random.nextInt(1, 3); edits > 0; edits--) {
      int part = random.nextInt(SPELLINGS.size());
      String other = SPELLINGS.get(part).get(random.nextInt(3));
      String name = random.nextInt(4) == 0 ? other : rowsOf(next, "bom").getOrDefault(part, other);
      boolean inAll = random.nextBoolean();
      int kind = random.nextInt(5);
      for (String table : TABLES) {
        if (inAll || random.nextBoolean()) {
          switch (kind) {
            case 0 -> rowsOf(next, table).remove(part);
            case 1, 2 -> rowsOf(next, table).computeIfPresent(part, (_, _) -> other);
            default -> {
              if (!SUPPLIERS.get(part).equals("smelt") || table.matches("bom|notice")) {
                rowsOf(next, table).put(part, name);
              }
            }
          }
        }
      }
    }
    return next;
  }

  private static Map<Integer, String> rowsOf(
      Map<String, Map<Integer, String>> tables, String table) {
    return requireNonNull(tables.get(table));
  }

  private static List<String> factsOf(Map<String, Map<Integer, String>> tables) {
    List<String> facts = new ArrayList<>(List.of("part,DOOR"));
    tables.forEach(
        (table, rows) ->
            rows.forEach(
                (part, name) ->
                    facts.add(
                        switch (table) {
                          case "bom" -> "bom,DOOR,%s,%s,1".formatted(name, SUPPLIERS.get(part));
                          case "notice" ->
                              "notice,N,%s,%s,H-1,x,2026-01-01"
                                  .formatted(name, SUPPLIERS.get(part));
                          case "declaration" ->
                              "declaration,%s,%s,svhc,lead,2099-01-01,x"
                                  .formatted(name, SUPPLIERS.get(part));
                          case "lot_input" -> "lot_input,%s,B-1,ORE,smelt,H-2".formatted(name);
                          default -> table + "," + name;
                        })));
    return facts;
  }

  /** The rows that the walks which come to their real part would not meet. */
  private Set<String> unread(Map<String, Map<Integer, String>> tables) {
    Set<String> unread = new TreeSet<>();
    for (String table : List.of("notice", "declaration", "lot_input")) {
      rowsOf(tables, table)
          .forEach(
              (part, name) -> {
                boolean isOwn = table.equals("lot_input") || SUPPLIERS.get(part).equals("acme");
                // The door's walk uses the bill's number, and a customer's one from the lists.
                String asked = rowsOf(tables, "bom").get(part);
                if (asked == null && isOwn) {
                  asked =
                      rowsOf(tables, "part").getOrDefault(part, rowsOf(tables, "raw").get(part));
                }
                if (table.equals("notice") && !rowsOf(tables, "bom").containsKey(part)) {
                  // The shipped door's walk uses the numbers of the lines that have left.
                  for (Map.Entry<Integer, String> line : everBuilt) {
                    if (line.getKey().equals(part) && (asked == null || asked.equals(name))) {
                      asked = line.getValue();
                    }
                  }
                }
                boolean isForADeeperTier = asked == null && !isOwn && table.equals("notice");
                if (!name.equals(asked) && !isForADeeperTier) {
                  unread.add(table + " " + name);
                }
              });
    }
    return unread;
  }

  /** Whether each part has one spelling, and is in the bill if it is anywhere. */
  private static boolean isTidy(Map<String, Map<Integer, String>> tables) {
    Set<Map.Entry<Integer, String>> names = new HashSet<>();
    tables.values().forEach(rows -> names.addAll(rows.entrySet()));
    return rowsOf(tables, "bom").entrySet().equals(names);
  }
}
