package org.peerlog.simulation.workload;

import static org.peerlog.datalog.value.Type.DATE;
import static org.peerlog.datalog.value.Type.DECIMAL;
import static org.peerlog.datalog.value.Type.INT;
import static org.peerlog.datalog.value.Type.TEXT;

import java.util.ArrayList;
import java.util.List;
import org.peerlog.datalog.value.Type;

/**
 * Writes one random rule or query. It is safe and well typed by construction, and its arithmetic is
 * fenced in, so that every fixpoint is finite.
 */
final class RuleWriter {
  private static final int ABOVE_ALL = 99;

  private record Variable(String name, Type type) {}

  private final RandomPrograms programs;
  private final Dice dice;
  private final List<Variable> bound = new ArrayList<>();
  private int variables;

  RuleWriter(RandomPrograms programs) {
    this.programs = programs;
    this.dice = programs.dice;
  }

  /** One that does not recurse. */
  String baseRule(Signature head) {
    List<String> body = new ArrayList<>(List.of(atom(upTo(head.stratum() - 1))));
    if (dice.chance(0.4)) {
      body.add(atom(upTo(head.stratum() - 1)));
    }
    return clause(head, body);
  }

  String rule(Signature head) {
    return clause(head, body(head.stratum()));
  }

  /**
   * A step along a link, then a call whose columns reach the head in any order, or none, or twice.
   */
  String tailCall(Signature head) {
    String from = fresh(INT);
    String to = fresh(INT);
    String peer = fresh(TEXT);
    int firstResult = bound.size();
    Signature callee = dice.chance(0.6) ? head : upTo(head.stratum());
    List<String> arguments = new ArrayList<>();
    for (Type type : callee.types()) {
      arguments.add(
          arguments.isEmpty() && type == INT ? to : dice.chance(0.1) ? known(type) : fresh(type));
    }
    boolean straight = callee.equals(head) && dice.chance(0.5);
    List<Variable> results = bound.subList(firstResult, bound.size());
    List<String> columns = new ArrayList<>();
    for (Type type : head.types()) {
      List<String> choices = names(results, type);
      if (columns.isEmpty() && type == INT && dice.chance(0.85)) {
        columns.add(from);
      } else if (straight) {
        columns.add(arguments.get(columns.size()));
      } else {
        columns.add(choices.isEmpty() || dice.chance(0.1) ? known(type) : unused(choices, columns));
      }
    }
    return "%s :- link(%s, %s, %s), %s."
        .formatted(
            call(head.name(), columns),
            from,
            to,
            peer,
            call(callee.name() + (dice.chance(0.85) ? "@" + peer : ""), arguments));
  }

  /** One relation, with any pattern of constants and repeated variables. */
  String atomQuery() {
    Signature relation = dice.pick(programs.derived());
    String place = "@" + constant(TEXT);
    List<String> arguments = new ArrayList<>();
    for (Type type : relation.types()) {
      arguments.add(
          dice.chance(0.35) ? constant(type) : dice.chance(0.1) ? known(type) : fresh(type));
    }
    return "?- " + call(relation.name() + place, arguments) + ".";
  }

  String joinQuery() {
    return "?- " + String.join(", ", body(ABOVE_ALL)) + ".";
  }

  String closureQuery() {
    return rule(new Signature("own", List.of(INT, INT), ABOVE_ALL))
        + dice.pick(
            "\nown(X, Z) :- own(X, Y), own(Y, Z).\n",
            "\nown(X, Z) :- link(X, Y, _), own(Y, Z).\n",
            "\nown(X, Z) :- own(X, Y), knows(S), pair@S(Y, Z).\n")
        + dice.pick(
            "?- own(X, Y).",
            "?- own(1, Y).",
            "?- item(X), not own(X, X).",
            "?- item(X), N = count { Y : own(X, Y) }.");
  }

  /** A union whose first call makes rows by itself, and with a call at the peer that it names. */
  String unionQuery() {
    var head = new Signature("own", List.of(INT, INT, TEXT), ABOVE_ALL);
    Signature relation =
        dice.pick(programs.signatures.stream().filter(s -> s.types().contains(TEXT)).toList());
    String first =
        call(relation.name() + place(), relation.types().stream().map(this::fresh).toList());
    String alone = clause(head, List.of(first));
    String joined = clause(head, List.of(first, atom(upTo(ABOVE_ALL))));
    List<String> rules = new ArrayList<>(List.of(alone, joined));
    if (dice.chance(0.4)) {
      var another = new RuleWriter(programs);
      rules.add(dice.chance(0.3) ? "own(1, 2, m0)." : another.rule(head));
    }
    return String.join("\n", dice.shuffled(rules)) + "\n?- own(X, Y, S).";
  }

  private List<String> body(int stratum) {
    List<String> body = new ArrayList<>();
    for (int left = dice.pick(1, 1, 2, 2, 3); left > 0; left--) {
      body.add(atom(upTo(stratum)));
    }
    for (int left = dice.pick(0, 1, 1, 2); left > 0; left--) {
      body.add(
          switch (dice.below(6)) {
            case 0, 1 -> negation(stratum);
            case 2 -> aggregate(stratum);
            case 3 -> comparison();
            case 4 ->
                programs.hasAllKinds && dice.chance(0.7) ? computation(stratum) : assignment();
            default -> programs.flaws.strangers() ? rare() : negation(stratum);
          });
      if (dice.chance(0.15)) {
        body.add(atom(upTo(stratum)));
      }
    }
    return dice.chance(0.3) ? dice.shuffled(body) : body;
  }

  private String clause(Signature head, List<String> body) {
    List<String> columns = new ArrayList<>();
    for (Type type : head.types()) {
      List<String> choices = names(bound, type);
      columns.add(
          choices.isEmpty() || dice.chance(0.1) ? constant(type) : unused(choices, columns));
    }
    return call(head.name(), columns) + " :- " + String.join(", ", body) + ".";
  }

  private String atom(Signature relation) {
    String name = relation.name() + place();
    int joined = bound.isEmpty() ? -1 : dice.below(Math.max(1, relation.types().size()));
    List<String> arguments = new ArrayList<>();
    for (Type type : relation.types()) {
      boolean joins = arguments.size() == joined || dice.chance(0.1);
      arguments.add(joins ? known(type) : dice.chance(0.1) ? "_" : fresh(type));
    }
    return call(name, arguments);
  }

  private String negation(int stratum) {
    // A local cycle would be refused at install, so a paradox must go by way of a peer's name.
    boolean paradox = programs.flaws.paradoxes() && dice.chance(0.3);
    Signature relation = upTo(paradox ? stratum : stratum - 1);
    String name = relation.name() + (paradox ? "@" + programs.value(TEXT) : place());
    return "not "
        + call(
            name, relation.types().stream().map(t -> dice.chance(0.2) ? "_" : known(t)).toList());
  }

  private String aggregate(int stratum) {
    int firstLocal = bound.size();
    List<String> body = new ArrayList<>();
    for (int left = dice.pick(1, 1, 2); left > 0; left--) {
      body.add(atom(upTo(stratum - 1)));
    }
    if (dice.chance(0.3)) {
      body.add(dice.chance(0.5) ? negation(stratum - 1) : comparison());
    }
    List<Variable> locals = dice.shuffled(bound.subList(firstLocal, bound.size()));
    bound.subList(firstLocal, bound.size()).clear();
    List<Variable> terms =
        locals.isEmpty()
            ? List.of(new Variable("1", INT))
            : locals.subList(0, dice.between(1, locals.size()));
    Type first = terms.getFirst().type();
    String fold =
        dice.pick("count", "min", "max", first == INT || first == DECIMAL ? "sum" : "count");
    Type type = fold.equals("count") ? INT : first;
    return "%s = %s { %s : %s }"
        .formatted(
            dice.chance(0.15) ? known(type) : fresh(type),
            fold,
            String.join(", ", terms.stream().map(Variable::name).toList()),
            String.join(", ", body));
  }

  private String comparison() {
    if (programs.hasAllKinds && dice.chance(0.3)) {
      return test();
    }
    Type type = dice.chance(0.7) ? programs.orderedType() : TEXT;
    return known(type)
        + dice.pick(" != ", " != ", " < ", " <= ", " > ", " >= ", " = ")
        + known(type);
  }

  private String assignment() {
    String x = known(INT);
    String y = known(INT);
    boolean divides = dice.chance(programs.flaws.hazards() ? 0.5 : 0.15);
    String guard =
        divides && !programs.flaws.hazards() ? x + dice.pick(" != 2, ", " + 1 != 3, ") : "";
    String expression =
        divides
            ? "6 / (" + x + " - 2)"
            : dice.pick(
                x,
                x + " + 1",
                x + " - " + y,
                x + " * " + y,
                "(" + x + " - 3) / 2",
                "-" + x + " + 4");
    String result = fresh(INT);
    return guard
        + (dice.chance(0.8) ? result + " = " + expression : expression + " = " + result)
        + ", %s >= -1, %1$s <= 6".formatted(result);
  }

  private String test() {
    if (programs.flaws.hazards() && dice.chance(0.5)) {
      // Only a peer that is asked by name can give a value whose kind is not known at install.
      variables++;
      return "%s@%s(_, Odd%d), %s"
          .formatted(
              dice.pick("expiry", "amount", "pair"),
              programs.value(TEXT),
              variables,
              dice.pick("Odd%d >= today", "Odd%d < 1.5", "not contains(Odd%d, m)")
                  .formatted(variables));
    }
    String not = dice.pick("", "not ");
    return switch (dice.below(5)) {
      case 0 -> not + "starts_with(%s, %s)".formatted(known(TEXT), dice.pick("m", known(TEXT)));
      case 1 -> not + "contains(concat(%s, %s), \"1m\")".formatted(known(TEXT), known(TEXT));
      case 2 -> "upper(%s) < \"M2\"".formatted(known(TEXT));
      case 3 -> "%s * %s <= ratio(%s, 3)".formatted(known(DECIMAL), known(DECIMAL), known(INT));
      default -> "%s + %s > today".formatted(known(DATE), known(INT));
    };
  }

  /** Binds a variable to something computed from dates, decimals or text. */
  private String computation(int stratum) {
    String date = known(DATE);
    String other = known(DATE);
    String amount = known(DECIMAL);
    String count = known(INT);
    String name = known(TEXT);
    return switch (dice.below(stratum == ABOVE_ALL ? 6 : 4)) {
      // The oracle may guess a number for a date that it can't know. Counted from today, the result
      // is a date even then, so that the bounds still end a recursion.
      case 0 ->
          "%s = today + (%s - today) %s %s, %1$s >= 2026-12-31, %1$s <= 2027-01-08"
              .formatted(fresh(DATE), date, dice.pick("+", "-"), count);
      case 1 -> "%s = %s - %s, %1$s >= -1, %1$s <= 6".formatted(fresh(INT), date, other);
      case 2 ->
          "%s = %s %s, %1$s >= -1, %1$s <= 2.5"
              .formatted(fresh(DECIMAL), amount, dice.pick("+ 0.25", "- 1", "* " + count));
      case 3 -> "%s = lower(trim(concat(\" \", upper(%s))))".formatted(fresh(TEXT), name);
      // These make new values without end, so only a query, which does not recurse on them, may.
      case 4 -> "%s = ratio(%s, 7) * %s".formatted(fresh(DECIMAL), count, amount);
      default -> "%s = -%s * 0.000000000000000003".formatted(fresh(DECIMAL), amount);
    };
  }

  /** A relation that a peer may lack, or have with another arity. */
  private String rare() {
    return dice.pick("", "not ") + "rare@" + programs.value(TEXT) + "(" + known(INT) + ")";
  }

  /** A relation of at most that stratum, and more likely a high one. */
  private Signature upTo(int stratum) {
    List<Signature> choices =
        programs.signatures.stream()
            .filter(each -> each.stratum() <= Math.max(0, stratum))
            .toList();
    int first = dice.below(choices.size());
    return choices.get(Math.max(first, dice.below(choices.size())));
  }

  private String place() {
    return dice.chance(0.35) ? "" : "@" + known(TEXT);
  }

  private String unused(List<String> choices, List<String> used) {
    List<String> left = choices.stream().filter(choice -> !used.contains(choice)).toList();
    return dice.pick(left.isEmpty() || dice.chance(0.1) ? choices : left);
  }

  private String known(Type type) {
    List<String> choices = names(bound, type);
    return choices.isEmpty() || dice.chance(0.1) ? constant(type) : dice.pick(choices);
  }

  private String constant(Type type) {
    if (type == DATE && dice.chance(0.4)) {
      return "today";
    }
    return type == TEXT && dice.chance(0.15) ? "self" : programs.value(type).toString();
  }

  private String fresh(Type type) {
    variables++;
    bound.add(new Variable((type == TEXT ? "S" : type == DATE ? "D" : "X") + variables, type));
    return bound.getLast().name();
  }

  private static List<String> names(List<Variable> variables, Type type) {
    return variables.stream().filter(each -> each.type() == type).map(Variable::name).toList();
  }

  private static String call(String name, List<String> arguments) {
    return name + "(" + String.join(", ", arguments) + ")";
  }
}
