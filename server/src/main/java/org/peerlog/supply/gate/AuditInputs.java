package org.peerlog.supply.gate;

import static java.util.Objects.requireNonNull;
import static org.peerlog.supply.gate.StandardTables.REVOKED;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Rewrite;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.rules.TraceRules;

/**
 * The stored relations on which a part's certificates depend, under one program. They are read off
 * its rules, so a member's own tables count as the standard ones do.
 */
final class AuditInputs {
  /** In place of a column, where any row may matter to any part. */
  static final int ANY_PART = -1;

  /**
   * @param column the one that names the part to which a row matters
   */
  record Input(String relation, int column) {}

  /** What some calls lead to. */
  private record Reach(Set<Input> inputs, boolean asksOthers) {
    boolean includes(String relation) {
      return inputs.stream().anyMatch(input -> input.relation.equals(relation));
    }
  }

  private final Program rules;
  private final List<Input> ofCertificates;
  private final List<Input> ofDerivedLines;
  private final Set<Value> namedByRulesForLines = new LinkedHashSet<>();
  private final boolean derivesLinesFromBills;
  private final boolean computesAssemblies;
  private final List<String> ofParts;
  private final Set<String> ofAudits = new HashSet<>();
  private final boolean asksOthers;

  private AuditInputs(Program rules) {
    this.rules = rules;
    Reach reach =
        reach(
            List.of(
                new Input(Coverage.CERTIFICATE_OF, 0),
                new Input(Coverage.VOUCHED_FOR, 0),
                new Input(REVOKED, 0),
                new Input(Coverage.ACCEPTED, ANY_PART)));
    ofCertificates = reach.inputs.stream().filter(this::isStored).toList();
    asksOthers = reach.asksOthers;
    ofCertificates.forEach(input -> ofAudits.add(input.relation));
    Set<Input> ofLines =
        TraceRules.hasOwnRulesForLines(rules)
            ? reach(List.of(new Input(TraceRules.BILL_LINE, 0))).inputs
            : Set.of();
    ofDerivedLines = ofLines.stream().filter(this::isStored).toList();
    var noting = new Rewrite(this::noteName, UnaryOperator.identity(), List.of());
    ofLines.forEach(input -> rulesOf(input.relation).forEach(noting::of));
    derivesLinesFromBills = !ofLines.isEmpty() && ownRulesReadBills();
    computesAssemblies = ofLines.stream().anyMatch(this::mayBeComputed);
    ofParts =
        reach(BillHistory.OF_PARTS.stream().map(table -> new Input(table, 0)).toList())
            .inputs
            .stream()
            .filter(this::isStored)
            .map(Input::relation)
            .distinct()
            .toList();
  }

  /** Whether a rule gives that column a value that it takes from none of this peer's relations. */
  private boolean mayBeComputed(Input input) {
    return input.column != ANY_PART
        && rulesOf(input.relation).stream()
            .anyMatch(
                rule ->
                    rule.head().arguments().get(input.column) instanceof Term.Variable value
                        && rule.body().stream().noneMatch(literal -> gives(literal, value)));
  }

  private static boolean gives(Literal literal, Term.Variable value) {
    return literal instanceof Literal.Atom atom
        && atom.peer() == null
        && columnOf(value, atom) != ANY_PART;
  }

  private Term noteName(Term term) {
    if (term instanceof Term.Constant constant && constant.value() instanceof Text name) {
      namedByRulesForLines.add(name);
    }
    return term;
  }

  private boolean ownRulesReadBills() {
    List<Input> calls = new ArrayList<>();
    for (Rule rule : TraceRules.ownRulesForLines(rules)) {
      var _ = addCalls(rule.body(), null, calls::add);
    }
    return reach(calls).includes(StandardTables.BOM);
  }

  private List<Rule> rulesOf(String relation) {
    return requireNonNull(rules.callable(relation)).rules();
  }

  static AuditInputs of(Program rules) {
    return rules.attachment(AuditInputs.class, AuditInputs::new);
  }

  List<Input> all() {
    return ofCertificates;
  }

  /** Those on which an assembly's lines depend. None unless the member has rules for lines. */
  List<Input> ofDerivedLines() {
    return ofDerivedLines;
  }

  /** The texts in the rules for lines, since an assembly may be named only there. */
  Set<Value> namedByRulesForLines() {
    return namedByRulesForLines;
  }

  /** Whether a rule of the member's may give a line to an assembly that only {@code bom} names. */
  boolean derivesLinesFromBills() {
    return derivesLinesFromBills;
  }

  /** Whether an assembly may have lines although none of their inputs has its number. */
  boolean computesAssemblies() {
    return computesAssemblies;
  }

  /** The tables of parts, bills and lots, and those that the member's rules for them read. */
  List<String> ofParts() {
    return ofParts;
  }

  boolean givesLines(String relation) {
    return ofDerivedLines.stream().anyMatch(input -> input.relation.equals(relation));
  }

  boolean includes(String relation) {
    return ofAudits.contains(relation);
  }

  /** Whether they depend on another peer too. */
  boolean asksOthers() {
    return asksOthers;
  }

  /** Whether a rule takes certificates from another peer as they are, whatever is revoked here. */
  boolean takesOthersCertificatesUnrevoked() {
    if (!asksOthers || !(rules.relation(Coverage.CERTIFICATE_OF) instanceof Relation relation)) {
      return false;
    }
    for (Rule rule : relation.rules()) {
      List<Input> calls = new ArrayList<>();
      boolean isRemote = addCalls(rule.body(), null, calls::add);
      Reach reach = reach(calls);
      if ((isRemote || reach.asksOthers) && !reach.includes(REVOKED)) {
        return true;
      }
    }
    return false;
  }

  private boolean isStored(Input input) {
    return requireNonNull(rules.callable(input.relation)).declaration() != null;
  }

  private Reach reach(List<Input> calls) {
    Set<Input> seen = new LinkedHashSet<>();
    boolean isRemote = false;
    for (Deque<Input> next = new ArrayDeque<>(calls); next.poll() instanceof Input call; ) {
      if (rules.callable(call.relation) instanceof Relation relation
          && call.column < relation.arity()
          && seen.add(call)) {
        for (Rule rule : relation.rules()) {
          Term part = call.column == ANY_PART ? null : rule.head().arguments().get(call.column);
          isRemote |= addCalls(rule.body(), part, next::add);
        }
      }
    }
    return new Reach(seen, isRemote);
  }

  /** Returns whether one of them may go to another peer. */
  private static boolean addCalls(List<Literal> body, @Nullable Term part, Consumer<Input> calls) {
    boolean isRemote = false;
    for (Literal literal : body) {
      Fuel.spend(1, 0);
      isRemote |=
          switch (literal) {
            case Literal.Atom atom -> {
              calls.accept(new Input(atom.relation(), columnOf(part, atom)));
              yield atom.peer() != null;
            }
            case Literal.Negation negation -> addCalls(List.of(negation.atom()), part, calls);
            case Literal.Aggregate aggregate -> addCalls(aggregate.body(), part, calls);
            case Literal.Comparison _ -> false;
          };
    }
    return isRemote;
  }

  private static int columnOf(@Nullable Term part, Literal.Atom atom) {
    for (int i = 0; i < atom.arguments().size(); i++) {
      if (part instanceof Term.Variable wanted
          && atom.arguments().get(i) instanceof Term.Variable given
          && given.name().equals(wanted.name())) {
        return i;
      }
    }
    return ANY_PART;
  }
}
