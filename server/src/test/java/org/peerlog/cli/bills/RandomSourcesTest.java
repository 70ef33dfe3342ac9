package org.peerlog.cli.bills;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerlog.client.Load;
import org.peerlog.client.RefusedException;
import org.peerlog.client.Section;

/** Random syncs and imports, whose sources share assemblies, leaves and non-members. */
class RandomSourcesTest extends ImportFixture {
  private static final int STEPS = 20;
  private static final List<String> TABLES = List.of("bom", "part", "raw", "product", "outside");
  private static final List<String> OWN_LEAVES = List.of("L1", "L2", "L3", "L4");
  private static final List<String> LEAVES = List.of("L1", "L2", "L3", "L4", "PIN", "TAPE");
  private static final List<String> ASSEMBLIES = List.of("G1", "G2", "G3", "PANEL");
  private static final Map<String, String> SUPPLIERS =
      Map.of("PIN", "rivet-co", "TAPE", "Zenith", "PANEL", "Forge");

  /** All that one source says, by table. */
  private static final class Word {
    private final Map<String, Set<String>> rows = new TreeMap<>();

    Set<String> of(String table) {
      return rows.computeIfAbsent(table, _ -> new TreeSet<>());
    }

    /** Adds a part, and all that is in it. */
    void add(String part, Function<String, List<String>> bills) {
      String maker = makerOf(part);
      if (!maker.equals("rivet-co")) {
        of(maker.equals("acme") ? "part" : "outside").add(maker.equals("acme") ? part : maker);
        of("described").add(part);
      }
      for (String inner : bills.apply(part)) {
        of("bom").add("%s %s %s 1".formatted(part, inner, makerOf(inner)));
        add(inner, bills);
      }
    }

    @Override
    public String toString() {
      return rows.toString();
    }
  }

  private interface Step {
    void run() throws IOException;
  }

  static LongStream seeds() {
    return Long.getLong("seed") instanceof Long seed
        ? LongStream.of(seed)
        : LongStream.range(0, Long.getLong("seeds", 12));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void whereBillsAgreeTheFactsDependOnlyOnEachSourcesLastWord(long seed) throws IOException {
    var random = new Random(seed);
    Map<String, List<String>> shared = randomAssemblies(random);
    var files = new Word();
    Map<String, Word> documents = new TreeMap<>();
    for (int step = 0; step < STEPS; step++) {
      boolean isSync = random.nextInt(3) == 0;
      if (isSync) {
        files = randomFiles(random, shared);
        upload(files, Section::replace, /* force= */ false);
      } else {
        String product = "D" + random.nextInt(1, 4);
        Word document = randomProduct(product, random, shared);
        documents.put(product, document);
        send(product, document, /* force= */ true); // A shared leaf may enter or leave raw.
      }
      Word expected = union(files, documents);
      for (String table : TABLES) {
        List<String> found = new ArrayList<>(rows(table));
        if (!isSync && !table.equals("bom") && !table.equals("product")) {
          // What no source has any more stays listed until the next sync.
          found.retainAll(expected.of(table.equals("raw") ? "part" : table));
        }
        assertThat(found)
            .as(
                "%s at step %d, from the files %s and the documents %s",
                table, step, files, documents)
            .containsExactlyInAnyOrderElementsOf(expected.of(table));
      }
    }
  }

  private static Word union(Word files, Map<String, Word> documents) {
    var union = new Word();
    for (Word document : documents.values()) {
      TABLES.forEach(table -> union.of(table).addAll(document.of(table)));
    }
    union.of("raw").removeAll(files.of("part"));
    TABLES.forEach(table -> union.of(table).addAll(files.of(table)));
    if (!files.of("product").isEmpty()) {
      union.of("product").addAll(documents.keySet());
    }
    return union;
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void whereBillsDisagreeARepeatedStepStillChangesNothing(long seed) throws IOException {
    var random = new Random(seed);
    int taken = 0;
    for (int count = 0; count < 2 * STEPS; count++) {
      Map<String, List<String>> bills = randomAssemblies(random);
      some(random, ASSEMBLIES).forEach(bills::remove); // These are only named.
      boolean force = random.nextBoolean();
      String product = List.of("", "", "D1", "D1", "D2", "F1", "G2").get(random.nextInt(7));
      Word word =
          product.isEmpty() ? randomFiles(random, bills) : randomProduct(product, random, bills);
      Function<String, Section> mode = random.nextInt(4) == 0 ? Section::add : Section::replace;
      Step step =
          product.isEmpty() ? () -> upload(word, mode, force) : () -> send(product, word, force);
      String what = "step %d, of '%s', forced: %b, with %s".formatted(count, product, force, word);
      Set<String> before = facts();
      if (!isTaken(step)) {
        assertThat(facts()).as(what).isEqualTo(before);
        continue;
      }
      taken++;
      Set<String> after = facts();
      step.run();
      assertThat(facts())
          .as("%s after %s", what, before)
          .containsExactlyInAnyOrderElementsOf(after);
    }
    assertThat(taken).isGreaterThan(STEPS / 2);
  }

  private static boolean isTaken(Step step) throws IOException {
    try {
      step.run();
      return true;
    } catch (RefusedException e) {
      assertThat(e.status()).isEqualTo(400);
      return false;
    }
  }

  private Set<String> facts() throws IOException {
    Set<String> facts = new TreeSet<>(rows("imported"));
    for (String table : TABLES) {
      rows(table).forEach(row -> facts.add(table + ": " + row));
    }
    return facts;
  }

  private static Map<String, List<String>> randomAssemblies(Random random) {
    Map<String, List<String>> bills = new HashMap<>();
    for (int i = 0; i < ASSEMBLIES.size(); i++) {
      bills.put(
          ASSEMBLIES.get(i), randomBill(random, ASSEMBLIES.subList(i + 1, ASSEMBLIES.size())));
    }
    return bills;
  }

  private static List<String> randomBill(Random random, List<String> assemblies) {
    return Stream.of(
            List.of(LEAVES.get(random.nextInt(LEAVES.size()))),
            some(random, LEAVES),
            some(random, assemblies))
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  private static Word randomProduct(
      String product, Random random, Map<String, List<String>> bills) {
    List<String> top =
        randomBill(random, ASSEMBLIES.subList(ASSEMBLIES.indexOf(product) + 1, ASSEMBLIES.size()));
    var word = new Word();
    word.add(product, part -> part.equals(product) ? top : bills.getOrDefault(part, List.of()));
    OWN_LEAVES.stream()
        .filter(leaf -> word.of("part").contains(leaf) && random.nextBoolean())
        .forEach(word.of("raw")::add);
    return word;
  }

  private static Word randomFiles(Random random, Map<String, List<String>> bills) {
    Word files = randomProduct("F1", random, bills);
    files.of("part").addAll(some(random, List.of("L1", "L2", "D1")));
    if (random.nextBoolean()) {
      files.of("product").add("F1");
      files.of("product").addAll(some(random, List.of("D1", "D2")));
    }
    return files;
  }

  private static List<String> some(Random random, List<String> all) {
    return all.stream().filter(_ -> random.nextInt(4) == 0).toList();
  }

  private static String makerOf(String part) {
    return SUPPLIERS.getOrDefault(part, "acme");
  }

  private void upload(Word files, Function<String, Section> mode, boolean force)
      throws IOException {
    Load.Rows rows =
        out -> {
          for (String table : TABLES) {
            out.section(mode.apply(table));
            for (String row : files.of(table)) {
              out.row(1, (Object[]) row.split(" ", -1));
            }
          }
        };
    acme.load(Load.of(rows).allowRemovals(true).force(force));
  }

  private void send(String product, Word document, boolean force) throws IOException {
    List<Object> parts = new ArrayList<>();
    for (String id : document.of("described")) {
      List<?> bill =
          document.of("bom").stream()
              .map(line -> line.split(" ", -1))
              .filter(line -> line[0].equals(id))
              .map(line -> List.of(line[1], line[2], 1))
              .toList();
      boolean isOnlyNamed = bill.isEmpty() && !document.of("raw").contains(id);
      parts.add(
          isOnlyNamed
              ? Map.of("id", id, "maker", makerOf(id))
              : Map.of("id", id, "maker", makerOf(id), "bill", bill));
    }
    var _ =
        acme.importBills(
            Map.of(
                "products",
                List.of(Map.of("id", product, "parts", parts)),
                "force",
                force,
                "allow_removals",
                true));
  }
}
