package org.peerlog.simulation.oracle;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.value.Value;

/** The relations that a query may need, going by name alone, with all peers' rules as one. */
public final class Dependencies {
  /** A name, as some atom uses it. */
  public record Call(String relation, int arity, boolean strict, boolean remote) {}

  /** Relations that depend on each other. */
  record Component(Set<String> relations, boolean stratified) {}

  private final Set<Call> calls = new LinkedHashSet<>();
  private final Map<String, Set<Call>> callsBy = new LinkedHashMap<>();

  public Dependencies(Query query, Collection<Program> programs) {
    List<Relation> all = new ArrayList<>(query.relations());
    programs.forEach(program -> all.addAll(program.relations()));
    for (Relation relation : all) {
      Set<Call> made = callsBy.computeIfAbsent(relation.name(), _ -> new LinkedHashSet<>());
      relation.rules().forEach(rule -> collect(rule.body(), false, made::add));
    }
    collect(query.body(), false, call -> follow(call, calls));
  }

  public Set<Call> calls() {
    return calls;
  }

  /** Whether a rule of that program, which the query may need, could call that name. */
  public boolean mayCall(Program program, Value name) {
    return calls.stream()
        .flatMap(call -> Stream.ofNullable(program.relation(call.relation())))
        .flatMap(relation -> relation.rules().stream())
        .flatMap(rule -> rule.body().stream())
        .flatMap(Literal::atoms)
        .anyMatch(
            atom ->
                atom.peer() instanceof Term.Variable
                    || new Term.Constant(name).equals(atom.peer()));
  }

  public boolean isStratified() {
    return components().stream().allMatch(Component::stratified);
  }

  /** Each comes after those that it depends on. */
  List<Component> components() {
    Map<String, Set<String>> below = new LinkedHashMap<>();
    for (Call call : calls) {
      Set<Call> reached = new LinkedHashSet<>();
      follow(call, reached);
      below.put(
          call.relation(), new LinkedHashSet<>(reached.stream().map(Call::relation).toList()));
    }
    Map<Set<String>, Set<String>> members = new LinkedHashMap<>();
    below.forEach(
        (name, set) -> members.computeIfAbsent(set, _ -> new LinkedHashSet<>()).add(name));
    return members.entrySet().stream()
        .sorted(Comparator.comparingInt(entry -> entry.getKey().size()))
        .map(entry -> component(entry.getValue()))
        .toList();
  }

  private Component component(Set<String> names) {
    return new Component(
        names,
        names.stream()
            .flatMap(name -> callsBy.getOrDefault(name, Set.of()).stream())
            .noneMatch(call -> call.strict() && names.contains(call.relation())));
  }

  private void follow(Call call, Set<Call> reached) {
    if (reached.add(call)) {
      callsBy.getOrDefault(call.relation(), Set.of()).forEach(next -> follow(next, reached));
    }
  }

  private static void collect(List<Literal> body, boolean strict, Consumer<Call> found) {
    for (Literal literal : body) {
      switch (literal) {
        case Literal.Atom atom ->
            found.accept(
                new Call(atom.relation(), atom.arguments().size(), strict, atom.peer() != null));
        case Literal.Negation(var atom) -> collect(List.of(atom), true, found);
        case Literal.Aggregate aggregate -> collect(aggregate.body(), true, found);
        case Literal.Comparison _ -> {}
      }
    }
  }
}
