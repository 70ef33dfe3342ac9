package org.peerlog.datalog.engine;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.peerlog.client.StandardRules;

/**
 * Random members with loops, spares, revocations, unlisted parts and rules of their own. Member a
 * asks. In their statements, {@code #3} is the date three days from today.
 */
final class TangledConsortium {
  static final List<String> NAMES = List.of("p", "q", "r", "s", "t");
  static final int DAYS = 4;
  private static final List<String> MEMBERS = List.of("a", "b", "c");
  private static final List<String> NON_MEMBERS = List.of("alder", "zenith");
  private static final Pattern DAY = Pattern.compile("#(-?\\d+)");
  private static final String LINK = "source(A, P, M) :- consumable(A, P, M).";
  private static final String BELOW = "source(A, P, M) :- consumable(A, C, S), source@S(C, P, M).";
  private static final String DIRECT = "source(A, P, M) :- component(A, P, M, _, _)";
  private static final String DEEPER =
      "source(A, P, M) :- component(A, C, S, _, _), source@S(C, P, M)";

  private final SplittableRandom random;
  private final List<String> rules = new ArrayList<>();
  private final List<StringBuilder> facts = new ArrayList<>();

  TangledConsortium(SplittableRandom random) {
    this.random = random;
    boolean hasOwnSources = random.nextInt(3) > 0;
    for (String member : MEMBERS) {
      String standard = StandardRules.releases().get(random.nextInt(member.equals("a") ? 2 : 3));
      rules.add(hasOwnSources ? withOwnSources(standard) : standard);
      facts.add(drawFacts(member));
    }
  }

  private String withOwnSources(String standard) {
    return switch (random.nextInt(8)) {
      case 0, 1 -> standard + LINK;
      case 2 -> standard + LINK + BELOW;
      case 3 -> standard + BELOW;
      case 4 -> standard.replace(DIRECT, DIRECT + ", P != r");
      case 5 -> standard.replace(DEEPER, DEEPER + ", P != s");
      default -> standard;
    };
  }

  private StringBuilder drawFacts(String member) {
    var text = new StringBuilder("outside(alder). outside(zenith). consumable(none, none, a).");
    if (random.nextInt(8) == 0) {
      text.append(member.equals("b") ? "outside(c)." : "outside(b).");
    }
    for (String holder : List.of("alder", member)) {
      if (random.nextInt(3) == 0) {
        text.append("site_certificate(%s, \"AS9100\", n, i, #-90, %s).".formatted(holder, end()));
      }
    }
    for (String name : NAMES) {
      text.append(drawPart().replace("$", name));
    }
    return text;
  }

  private String drawPart() {
    var text = new StringBuilder("product($).").append(oneIn(8) ? "" : "part($).");
    text.append(oneIn(8) ? "" : "certificate($, \"AS9100\", %s, #-90).".formatted(end()));
    text.append(oneIn(10) ? "certificate($, \"AS9100\", #99, #%d).".formatted(day()) : "");
    text.append(oneIn(8) ? "revoked($, \"AS9100\", #%d).".formatted(day()) : "");
    text.append(oneIn(25) ? "status($, recalled)." : "");
    text.append(oneIn(5) ? "consumable($, %s, %s).".formatted(pick(NAMES), pick(MEMBERS)) : "");
    int lines = pick(List.of(0, 0, 1, 1, 2));
    text.append(oneIn(8) == (lines > 0) ? "raw($)." : "");
    for (int line = 0; line < lines; line++) {
      boolean isBought = oneIn(4);
      String part = isBought && random.nextBoolean() ? "tape" : pick(NAMES);
      text.append("bom($, %s, %s, 1).".formatted(part, pick(isBought ? NON_MEMBERS : MEMBERS)));
    }
    return text.toString();
  }

  /** Member a waives most of the findings that it has seen, as a person would. */
  void waiveSome(List<List<String>> partsMakersAndReasons) {
    for (List<String> row : partsMakersAndReasons) {
      if (random.nextBoolean()) {
        facts
            .getFirst()
            .append(
                "waiver(%s, %s, why, who, %s, \"%s\", \"%s\")."
                    .formatted(
                        row.get(0),
                        row.get(1),
                        end(),
                        oneIn(3) ? pick(NAMES) : "",
                        oneIn(4) ? "" : row.get(2)));
      }
    }
  }

  /** Every date is moved back, which is as if so many days had passed. */
  Forms after(int days) {
    LocalDate today = LocalDate.of(2027, 1, 4).minusDays(days);
    return new Forms(
        IntStream.range(0, MEMBERS.size())
            .mapToObj(
                i ->
                    rules.get(i)
                        + DAY.matcher(facts.get(i))
                            .replaceAll(day -> "" + today.plusDays(Long.parseLong(day.group(1)))))
            .toArray(String[]::new));
  }

  private String end() {
    return oneIn(4) ? "#" + day() : "#99";
  }

  private int day() {
    return random.nextInt(-4, DAYS + 1);
  }

  private boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
