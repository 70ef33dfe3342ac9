package org.peerlog.simulation.workload;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How one version of a member's rules treats its parts, in {@link OwnRules}.
 *
 * @param listed the lines of {@code bom} that are answers
 * @param called the lines of {@code bom} that it follows
 * @param passesThrough whether it also follows the lines of {@code through}, which it never lists
 */
record Habits(Lines listed, Lines called, boolean passesThrough, Status status) {
  private static final Pattern HEADING = Pattern.compile("% (\\w+) (\\w+) (\\w+) (\\w+)\n");

  /** A condition on the line from P to part C of supplier S. */
  enum Lines {
    ALL(""),
    NONE(", never(C)"),
    OWN(", S = self"),
    BOUGHT(", S != self"),
    SEALED(", sealed(C)"),
    UNSEALED(", not sealed(C)"),
    NO_KITS(", not kit(C)"),
    OUTSIDE_KITS(", not kit(P)"),
    IN_SEASON(", not seasonal(C)"),
    SOUND_AT_THE_SUPPLIER(", not bad@S(C)");

    final String condition;

    Lines(String condition) {
      this.condition = condition;
    }
  }

  /** What a part's status rests on. */
  enum Status {
    OWN_RECORDS("certified(P) :- part(P), not bad(P)."),
    CERTIFIER("certified(P) :- approved@$certifier(P, _)."),
    EITHER("certified(P) :- kit(P). certified(P) :- approved@$certifier(P, _), not bad(P)."),
    COUNTED("certified(P) :- part(P), N = count { Note : approved@$certifier(P, Note) }, N > 0."),
    /** The certifier knows the part by a number that is their secret. */
    FILED("certified(P) :- filed(P, File, C), approved@C(File, _)."),
    /** The second call is made of the first one's secret answer. */
    COUNTERSIGNED("certified(P) :- approved@$certifier(P, Note), not withdrawn@$certifier(Note)."),
    /** A tail call. */
    PASSED_ON("certified(P) :- kit(P). status(P, S) :- part(P), opinion@$certifier(P, S).");

    final String rules;

    Status(String rules) {
      this.rules = rules;
    }
  }

  static Habits of(String rules) {
    Matcher heading = HEADING.matcher(rules);
    return heading.find()
        ? new Habits(
            Lines.valueOf(heading.group(1)),
            Lines.valueOf(heading.group(2)),
            Boolean.parseBoolean(heading.group(3)),
            Status.valueOf(heading.group(4)))
        : new Habits(Lines.NONE, Lines.NONE, false, Status.OWN_RECORDS);
  }

  /** One of several texts with this meaning. */
  String rules(Dice dice, String certifier) {
    return String.join(
        "\n",
        List.of(
            "%% %s %s %s %s".formatted(listed, called, passesThrough, status),
            "source(P, C, S) :- bom(P, C, S)%s.".formatted(listed.condition),
            step(dice, "bom", called.condition),
            passesThrough ? step(dice, "through", "") : "",
            status.rules.replace("$certifier", certifier),
            "status(P, good) :- part(P), certified(P).",
            "status(P, bad) :- part(P), not certified(P)."));
  }

  private static String step(Dice dice, String lines, String condition) {
    String usual = "source(P, X, M) :- $line, source@S(C, X, M).";
    return dice.pick(
            usual,
            usual,
            usual,
            "$lines_next(P, C, S) :- $line. source(P, X, M) :- $lines_next(P, C, S), source@S(C, X,"
                + " M).",
            """
            source(P, X, M) :- $line, S = self, source(C, X, M).
            source(P, X, M) :- $line, S != self, source@S(C, X, M).
            """)
        .replace("$lines", lines)
        .replace("$line", lines + "(P, C, S)" + condition);
  }
}
