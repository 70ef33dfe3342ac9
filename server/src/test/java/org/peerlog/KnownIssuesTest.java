package org.peerlog;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.FormatMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Holds the list of bugs, README.md's known issues, the journal, the tests' marks and
 * docs/promises.md to the same open bugs. Each failure says what to edit.
 */
class KnownIssuesTest {
  private static final Path ROOT = Path.of("..");
  private static final String LIST = "acceptance/cases/bugs.txt";

  private record Bug(int number, boolean isOpen, List<String> promises, List<String> tests) {
    @Override
    public String toString() {
      return "B" + number;
    }
  }

  private final SortedMap<Integer, Bug> bugs = readList();
  private final List<String> edits = new ArrayList<>();

  @AfterEach
  void nothingNeedsEditing() {
    assertThat(edits).withFailMessage(() -> "\n" + String.join("\n", edits)).isEmpty();
  }

  @Test
  void theReadmeDescribesExactlyTheOpenBugs() {
    String section =
        matches("(?ms)^## Known issues$(.*?)(?=^## |\\z)", read("README.md")).getFirst().group(1);
    var described = new TreeSet<Integer>();
    for (MatchResult span : matches("\\bB(\\d+)(?:(?: to |-|–)B(\\d+))?", section)) {
      int last = number(span, span.group(2) == null ? 1 : 2);
      IntStream.rangeClosed(number(span, 1), last).forEach(described::add);
    }
    for (Bug bug : bugs.values()) {
      if (bug.isOpen && !described.contains(bug.number)) {
        edit(
            "%s: describe it in README.md's known issues, or run tools/known-bugs mended %<s", bug);
      }
    }
    for (int number : described) {
      if (!isOpen(number)) {
        edit(
            "B%d: take it out of README.md's known issues, or list it as open in %s", number, LIST);
      }
    }
  }

  @Test
  void eachBugHasOneJournalFileWithItsStatus() throws IOException {
    var seen = new TreeSet<Integer>();
    for (Path file : files(ROOT.resolve("journal/bugs"), "B\\d+-.*\\.md")) {
      String name = "journal/bugs/" + file.getFileName();
      int number = number(matches("B(\\d+)", name).getFirst(), 1);
      List<MatchResult> status = matches("(?m)^Status: (open|mended)\\b", read(name));
      if (!seen.add(number)) {
        edit("B%d: it has two files in journal/bugs/; delete the one that is out of date", number);
      } else if (!bugs.containsKey(number)) {
        edit("B%d: add a line for it to %s, and run tools/known-bugs", number, LIST);
      } else if (status.size() != 1) {
        edit("B%d: give %s one line \"Status: open\" or \"Status: mended\"", number, name);
      } else if (status.getFirst().group(1).equals("open") != isOpen(number)) {
        edit(
            "B%d: run tools/known-bugs %s B%1$d, or correct the status in %s",
            number, status.getFirst().group(1), name);
      }
    }
    bugs.values().stream()
        .filter(bug -> !seen.contains(bug.number))
        .forEach(bug -> edit("%s: write journal/bugs/%<s-short-name.md", bug));
  }

  @Test
  void eachBugHasATestThatIsMarkedExactlyWhileItIsOpen() throws IOException {
    Map<String, Set<Integer>> marksByClass = readMarks();
    for (Bug bug : bugs.values()) {
      for (String test : bug.tests) {
        Set<Integer> marks = marksByClass.get(test);
        if (marks == null && !Files.isRegularFile(ROOT.resolve(LIST).resolveSibling(test))) {
          edit("%s: there is no case or test class %s; correct its line in %s", bug, test, LIST);
        } else if (marks != null && bug.isOpen && !marks.contains(bug.number)) {
          edit(
              "%s: mark its test in %s with @KnownBug, or run tools/known-bugs mended %1$s",
              bug, test);
        }
      }
    }
    marksByClass.forEach(
        (test, marks) -> {
          for (int number : marks) {
            if (!(bugs.get(number) instanceof Bug bug && bug.isOpen && bug.tests.contains(test))) {
              edit(
                  "B%d: remove its @KnownBug from %s, or list it as open with that class in %s",
                  number, test, LIST);
            }
          }
        });
    System.out.println(
        "Skipped by `mvn verify`, and run by .ci/run: the bugs' cases in acceptance/cases, of which"
            + " some need root, and the conformance checks. So are the tests tagged \"long\","
            + " unless -Pfull is given.");
  }

  @Test
  void everyCaseIsListedSoThatCiRunsIt() throws IOException {
    Path folder = ROOT.resolve("acceptance/cases");
    // A case's name is a phrase. The modules that cases share have names of one word.
    for (Path file : files(folder, "[a-z]\\w*_\\w+\\.py")) {
      String name = folder.relativize(file).toString();
      if (bugs.values().stream().noneMatch(bug -> bug.tests.contains(name))) {
        edit("%s: add this case to its bug's line in %s, or delete it", name, LIST);
      }
    }
  }

  @Test
  void eachPromiseNamesTheOpenBugsThatBreakIt() {
    String table = read("docs/promises.md");
    for (MatchResult listed : matches("(?m)^\\| (P\\d+) \\|", read("docs/promise-list.md"))) {
      String promise = listed.group(1);
      String breaking =
          bugs.values().stream()
              .filter(bug -> bug.isOpen && bug.promises.contains(promise))
              .map(Bug::toString)
              .collect(joining(", "));
      List<MatchResult> rows = matches("(?m)^\\| " + promise + " \\|.*\\|([^|\\n]*)\\|$", table);
      if (rows.size() != 1) {
        edit("%s: give it one row in docs/promises.md", promise);
      } else if (!rows.getFirst().group(1).strip().equals(breaking)) {
        edit(
            "%s: run tools/known-bugs, which writes \"%s\" in docs/promises.md", promise, breaking);
      }
    }
  }

  private boolean isOpen(int number) {
    return bugs.get(number) instanceof Bug bug && bug.isOpen;
  }

  @FormatMethod
  private void edit(String format, Object... arguments) {
    edits.add(format.formatted(arguments));
  }

  private static SortedMap<Integer, Bug> readList() {
    var bugs = new TreeMap<Integer, Bug>();
    for (String line : read(LIST).lines().filter(each -> !each.matches("#.*|\\s*")).toList()) {
      List<MatchResult> parsed = matches("^B(\\d+) +(open|mended) +(P[P\\d,]+) +(\\S.*)$", line);
      assertThat(parsed)
          .withFailMessage("%s: write it as \"B7 open P1,P2 TEST...\": %s", LIST, line)
          .isNotEmpty();
      MatchResult fields = parsed.getFirst();
      var bug =
          new Bug(
              number(fields, 1),
              fields.group(2).equals("open"),
              List.of(fields.group(3).split(",")),
              List.of(fields.group(4).split(" +")));
      assertThat(bugs.put(bug.number, bug))
          .withFailMessage("%s lists %s twice", LIST, bug)
          .isNull();
    }
    return bugs;
  }

  /** The bugs that each test class of any module is marked with, by the class's simple name. */
  private static Map<String, Set<Integer>> readMarks() throws IOException {
    var marks = new HashMap<String, Set<Integer>>();
    for (MatchResult module : matches("<module>(\\w+)</module>", read("pom.xml"))) {
      for (Path file : files(ROOT.resolve(module.group(1) + "/src/test"), "\\w+(Test|IT)\\.java")) {
        String name = file.getFileName().toString().replace(".java", "");
        Set<Integer> ofClass = marks.computeIfAbsent(name, _ -> new TreeSet<>());
        matches("@KnownBug\\(\\s*id = \"B(\\d+)\"", Files.readString(file))
            .forEach(mark -> ofClass.add(number(mark, 1)));
      }
    }
    return marks;
  }

  private static List<Path> files(Path folder, String namePattern) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.filter(file -> file.getFileName().toString().matches(namePattern))
          .sorted()
          .toList();
    }
  }

  private static List<MatchResult> matches(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().toList();
  }

  private static int number(MatchResult match, int group) {
    return Integer.parseInt(match.group(group));
  }

  private static String read(String file) {
    try {
      return Files.readString(ROOT.resolve(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
