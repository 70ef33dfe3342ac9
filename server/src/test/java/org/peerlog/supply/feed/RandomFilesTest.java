package org.peerlog.supply.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.csv.Feed;
import org.peerlog.supply.feed.csv.FeedFiles;
import org.peerlog.supply.feed.csv.Input;

/**
 * A random bill, in a random dialect, gives its rows. With one place damaged, it gives them or is
 * refused.
 */
class RandomFilesTest {
  private static final int SEEDS = 200;
  private static final Program RULES = Program.parse(StandardRules.text());
  private static final List<String> NAMES =
      List.of("assembly", "part", "supplier", "quantity", "Phase", "Note");
  private static final int PHASE = 4;
  private static final int NOTE = 5;
  private static final String MAPPING =
      "trim = true, blank = [NULL]\nbom { only.Phase = \"In série\", skip.Phase = Prototype }\n";

  enum Damage {
    BLANK_PHASE,
    RESPELT_PHASE,
    DITTO_MARKS,
    STRAY_QUOTES,
    BARE_SEPARATOR,
    CUT_LINE,
    ROW_ABOVE_HEADER,
    JOINED_EXPORT
  }

  private record Reading(boolean isTaken, Set<String> rows, String remarks) {}

  @Test
  void anyDialectGivesTheSameRowsAndAccountsForTheRest(@TempDir Path folder) throws IOException {
    for (int seed = 0; seed < SEEDS; seed++) {
      boolean isMultiline = seed % 2 == 0;
      var file = new RandomFile(seed, isMultiline);
      Reading reading = read(folder, file.text(), isMultiline);

      assertThat(reading.isTaken).as("seed %d: %s", seed, reading.remarks).isTrue();
      assertThat(reading.rows).as("seed %d", seed).isEqualTo(file.wanted);
      assertThat(reading.remarks)
          .contains(
              "leaving %d line"
                  .formatted(file.lines.size() - 1 - file.wanted.size() + file.title.size()))
          .contains("is \"Prototype\" (line");
    }
  }

  @ParameterizedTest
  @EnumSource
  void noDamageLosesALineInSilence(Damage damage, @TempDir Path folder) throws IOException {
    checkDamaged(damage, false, folder);
  }

  /** With {@code multiline}, two stray quotes are by definition one field. */
  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"DITTO_MARKS", "STRAY_QUOTES"})
  void norBesideFieldsOfSeveralLines(Damage damage, @TempDir Path folder) throws IOException {
    checkDamaged(damage, true, folder);
  }

  private static void checkDamaged(Damage damage, boolean isMultiline, Path folder)
      throws IOException {
    for (int seed = 0; seed < SEEDS; seed++) {
      var file = new RandomFile(seed, isMultiline);
      file.suffer(damage);
      String text = file.text();
      Reading reading = read(folder, text, isMultiline);

      if (reading.isTaken) {
        assertThat(reading.rows).as("seed %d:%n%s", seed, text).isEqualTo(file.wanted);
      }
    }
  }

  private static final class RandomFile {
    final Set<String> wanted = new TreeSet<>();
    final List<String> title;

    /** The header and the rows, as their fields are written. */
    final List<List<String>> lines = new ArrayList<>();

    private final Random random;
    private final List<Integer> order = new ArrayList<>(List.of(0, 1, 2, 3, 4, 5));
    private final String separator;

    RandomFile(int seed, boolean isMultiline) {
      random = new Random(seed * 7919L);
      Collections.shuffle(order, random);
      separator = any(",", ";", "\t", ", ");
      title = random.nextBoolean() ? List.of("Bills of 2027-01-04") : List.of();
      boolean quotesAll = random.nextBoolean();
      add(NAMES.stream().map(name -> any(name, name.toUpperCase(Locale.ROOT))).toList(), quotesAll);
      for (int i = 0, count = 4 + random.nextInt(8); i < count; i++) {
        List<String> row =
            List.of("A-" + i / 3, "P-" + i, any("acme", "rivet-co"), "" + (1 + random.nextInt(99)));
        boolean isTaken = i < count - 1;
        String note =
            any(
                "",
                "zinc",
                "red, or blue; see 3/4\" bolt",
                isMultiline ? "first\nsecond, third" : "a, b");
        add(
            Stream.concat(row.stream(), Stream.of(isTaken ? "In série" : "Prototype", note))
                .toList(),
            quotesAll);
        if (isTaken) {
          wanted.add(String.join(",", row));
        }
      }
    }

    private void add(List<String> fields, boolean quotesAll) {
      lines.add(
          order.stream()
              .map(fields::get)
              .map(
                  each ->
                      quotesAll || each.contains(",")
                          ? '"' + each.replace("\"", "\"\"") + '"'
                          : each)
              .collect(Collectors.toCollection(ArrayList::new)));
    }

    void suffer(Damage damage) {
      int at = 1 + random.nextInt(lines.size() - 3);
      List<String> line = lines.get(at);
      List<String> later = lines.get(at + 1 + random.nextInt(2));
      int phase = order.indexOf(PHASE);
      int note = order.indexOf(NOTE);
      switch (damage) {
        case BLANK_PHASE -> line.set(phase, any("", " ", "NULL"));
        case RESPELT_PHASE ->
            line.set(
                phase,
                any(
                    "IN SÉRIE",
                    "In serie",
                    "In se\u0301rie",
                    "In\u00a0série",
                    "In  série",
                    "'In série"));
        case DITTO_MARKS, STRAY_QUOTES -> {
          line.set(note, damage == Damage.DITTO_MARKS ? "\"" : "\"big bolt");
          later.set(note, damage == Damage.DITTO_MARKS ? "\"" : "1/2\"");
        }
        case BARE_SEPARATOR -> line.set(note, "red" + separator + "blue");
        case CUT_LINE -> line.subList(2 + random.nextInt(4), line.size()).clear();
        case ROW_ABOVE_HEADER -> lines.addFirst(lines.remove(at));
        case JOINED_EXPORT -> {
          lines.add(at, new ArrayList<>(lines.getFirst()));
          int other = random.nextInt(order.size());
          lines.subList(at, lines.size()).forEach(each -> Collections.swap(each, phase, other));
        }
      }
    }

    String text() {
      String end = any("\n", "\r\n", "\r");
      return Stream.concat(title.stream(), lines.stream().map(each -> String.join(separator, each)))
          .map(each -> each + end.repeat(random.nextInt(4) == 0 ? 2 : 1))
          .collect(Collectors.joining("", any("", "\uFEFF"), ""));
    }

    private String any(String... choices) {
      return choices[random.nextInt(choices.length)];
    }
  }

  private static Reading read(Path folder, String text, boolean isMultiline) throws IOException {
    var bill = new Input("bom.csv", Files.writeString(folder.resolve("bom.csv"), text));
    var mapping =
        new Input(
            "erp.conf",
            Files.writeString(folder.resolve("erp.conf"), MAPPING + "multiline = " + isMultiline));
    Set<Value> members = Set.of(Value.of("acme"), Value.of("rivet-co"));
    var feed = new Feed(RULES, Value.of("acme"), members, Date.of(LocalDate.of(2027, 1, 4)), true);
    Set<String> rows = new TreeSet<>();
    boolean isTaken =
        feed.read(
            new FeedFiles(List.of(bill), null, mapping, _ -> null),
            (_, _, _) ->
                (_, row) ->
                    rows.add(Stream.of(row).map(Value::toString).collect(Collectors.joining(","))));
    return new Reading(isTaken, rows, feed.remarks().first() + " " + feed.mistakes().first());
  }
}
