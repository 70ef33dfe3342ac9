package org.peerlog.simulation.workload;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Modes;
import org.peerlog.datalog.language.error.InvalidException;

/**
 * Adds modes to another workload, in two ways. Every peer gets a few relations whose rules are safe
 * only under their modes, and calls to them are mixed into the other rules and the queries. And
 * some peers restrict relations that others leave open, so that calls meet modes which their
 * planners never saw.
 */
public final class WithModes implements Workload {
  /** {@code $item} is a stored list of numbers, and {@code $link} leads from one to the next. */
  private static final String RULES =
      """
      .mode lacks(+). .mode label(+, ?). .mode after(+, ?). .mode after(?, +).
      lacks(X) :- not $item(X).
      label(X, listed) :- $item(X).
      label(X, unlisted) :- lacks(X).
      after(X, Y) :- Y = X + 1, X = Y - 1.
      """;

  private static final List<String> QUERIES =
      List.of(
          "?- lacks@$peer($number).",
          "?- lacks@$peer(X).",
          "?- not label@$peer(_, listed).",
          "?- N = count { X : label@$peer(X, listed) }.",
          "?- label(Y, L), $link@$peer(_, Y, _).",
          "?- $link@$peer(X, Y, S), label@S(Y, L).",
          "?- $link@$peer(_, _, S), label@S(Y, L).",
          "?- label@$peer(X, listed), $item(X).",
          "?- after(X, Y), after@$peer(Y, Z), lacks(Z), $item(X).",
          "?- $item(Y), after@$peer(X, Y), not lacks@$peer(X).");

  /** In both workloads, the variables of these names hold numbers. */
  private static final Pattern NUMBER_VARIABLE = Pattern.compile("\\b(X\\d*|P|C)\\b");

  private static final int MOST_REPAIRS = 12;

  private final Dice dice;
  private final Workload plain;
  private final double strictShare;
  private final List<String> restricted;

  public WithModes(Dice dice, Workload plain) {
    this.dice = dice;
    this.plain = plain;
    strictShare = dice.pick(0, 1, 3, 10) / 10.0;
    restricted =
        plain.relations().contains("source") && dice.chance(0.7)
            ? List.of("source", "reach")
            : dice.shuffled(plain.relations()).subList(0, 2);
  }

  @Override
  public Flaws flaws() {
    return plain.flaws();
  }

  @Override
  public List<String> peers() {
    return plain.peers();
  }

  @Override
  public List<String> relations() {
    return Stream.concat(plain.relations().stream(), Stream.of("lacks", "label", "after")).toList();
  }

  @Override
  public String rules(String peer) {
    String rules =
        plain.rules(peer).lines().map(this::withCall).collect(Collectors.joining("\n", "", "\n"))
            + fill(RULES);
    return dice.chance(strictShare) ? restrict(rules, dice.pick(restricted)) : rules;
  }

  @Override
  public List<Fact> facts(String peer) {
    return plain.facts(peer);
  }

  @Override
  public String query() {
    return dice.chance(0.25) ? fill(dice.pick(QUERIES)) : withCall(plain.query());
  }

  /** A local call goes first, where it can't yet be made. A remote one goes last. */
  private String withCall(String text) {
    int body = Math.max(text.lastIndexOf(":- "), text.lastIndexOf("?- ")) + 3;
    if (body < 3 || text.contains("{") || !text.endsWith(".") || !dice.chance(0.12)) {
      return text;
    }
    List<String> variables =
        NUMBER_VARIABLE.matcher(text.substring(body)).results().map(MatchResult::group).toList();
    if (variables.isEmpty()) {
      return text;
    }
    String call =
        dice.pick(
            "not lacks%s(%s)",
            "not lacks%s(%s)", "label%s(%s, _)", "after%s(_, %s)", "lacks%s(%s)");
    String variable = dice.pick(variables);
    return dice.chance(0.5)
        ? text.substring(0, body) + call.formatted("", variable) + ", " + text.substring(body)
        : "%s, %s."
            .formatted(
                text.substring(0, text.length() - 1),
                call.formatted("@" + dice.pick(peers()), variable));
  }

  /**
   * Gives the relation a mode. A rule that then can't call it gets a mode for its own head, as its
   * owner would do. If that does not help, the rules stay open.
   */
  private String restrict(String rules, String relation) {
    Program open = Program.parse(rules);
    Map<String, String> modes = new LinkedHashMap<>();
    int given = dice.pick(1, 1, 2, 2, 3);
    List<String> alternatives = new ArrayList<>(List.of(mode(open, relation, i -> i < given)));
    if (dice.chance(0.2)) {
      alternatives.add(mode(open, relation, _ -> dice.chance(0.5)));
    }
    modes.put(relation, String.join(" ", alternatives));
    for (int repairs = 0; repairs < MOST_REPAIRS; repairs++) {
      String text = rules + String.join("\n", modes.values());
      try {
        Program.parse(text);
        return text;
      } catch (InvalidException e) {
        String line = text.lines().toList().get(requireNonNull(e.diagnostic().span()).line() - 1);
        String head = line.substring(0, line.indexOf('('));
        if (!plain.relations().contains(head)) {
          return rules;
        }
        boolean isSecondTry = modes.containsKey(head);
        modes.put(head, mode(open, head, i -> i == 0 || isSecondTry));
      }
    }
    return rules;
  }

  private static String mode(Program program, String relation, IntPredicate isGiven) {
    int arity = requireNonNull(program.relation(relation)).arity();
    return ".mode " + Modes.pattern(relation, arity, isGiven) + ".";
  }

  private String fill(String template) {
    boolean isSupplyChain = plain.relations().contains("source");
    return template
        .replace("$item", isSupplyChain ? "part" : "item")
        .replace("$link", isSupplyChain ? "bom" : "link")
        .replace("$peer", dice.pick(peers()))
        .replace("$number", Integer.toString(dice.below(8)));
  }
}
