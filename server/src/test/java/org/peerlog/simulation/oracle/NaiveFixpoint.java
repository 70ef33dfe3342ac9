package org.peerlog.simulation.oracle;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.language.ast.Literal.Atom;
import org.peerlog.datalog.language.ast.Modes;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.simulation.oracle.Dependencies.Component;

/**
 * Computes every relation that a query names, whole and at every peer, by applying the rules until
 * nothing changes. No bindings are passed, so it can't share a mistake with a top-down engine. A
 * cycle through negation gets its well-founded meaning, by Van Gelder's alternating fixpoint.
 *
 * <p>A relation whose rules are safe only under its modes has no whole to compute. It is worked out
 * afresh for each call, so the workloads never make one recursive. A call that no order of its body
 * could fit to the callee's modes can't be read.
 */
public final class NaiveFixpoint {
  /** A relation at a peer. One of the query's own is at the origin. */
  private record Place(Text peer, String relation) {}

  private final Map<Text, PeerState> peers;
  private final Text origin;
  private final boolean askedByOwner;
  private final Query query;
  private final Date today;
  private final Guess guess;
  private final Map<String, Relation> own = new HashMap<>();
  private final Map<Place, Table> tables = new HashMap<>();

  /** In an alternating fixpoint, the last estimate, which negations are tested against. */
  private Map<Place, Table> estimate = Map.of();

  /**
   * By name, the relations that are worked out for each call. All peers give one the same modes.
   */
  private final Map<String, Relation> needInputs = new HashMap<>();

  private boolean guessed;

  private NaiveFixpoint(
      Map<Text, PeerState> peers,
      Text origin,
      boolean askedByOwner,
      Query query,
      Date today,
      Guess guess) {
    this.today = today;
    this.peers = peers;
    this.origin = origin;
    this.askedByOwner = askedByOwner;
    this.query = query;
    this.guess = guess;
    query.relations().forEach(relation -> own.put(relation.name(), relation));
    var loops = new NestedLoops(origin, today, new Caller(origin, false));
    for (int found = -1; found < needInputs.size(); ) {
      found = needInputs.size();
      peers.values().stream()
          .flatMap(state -> state.program().relations().stream())
          .filter(relation -> !relation.modes().equals(Modes.ANY))
          .filter(relation -> !relation.rules().stream().allMatch(loops::canEnumerate))
          .forEach(relation -> needInputs.put(relation.name(), relation));
    }
  }

  /**
   * The answer under each {@link Guess}, or the one answer if nothing had to be guessed.
   *
   * @param peers those that took part
   */
  public static List<Set<List<Value>>> solve(
      Map<Text, PeerState> peers, Text origin, boolean askedByOwner, Query query, Date today) {
    List<Component> components =
        new Dependencies(query, peers.values().stream().map(PeerState::program).toList())
            .components();
    List<Set<List<Value>>> answers = new ArrayList<>();
    for (Guess guess : Guess.values()) {
      var fixpoint = new NaiveFixpoint(peers, origin, askedByOwner, query, today, guess);
      components.forEach(fixpoint::compute);
      answers.add(fixpoint.answer());
      if (!fixpoint.guessed) {
        break;
      }
    }
    return answers;
  }

  private Set<List<Value>> answer() {
    return new LinkedHashSet<>(
        new NestedLoops(origin, today, new Caller(origin, true))
            .solve(query.columns(), query.body()));
  }

  private void compute(Component component) {
    Map<Place, Relation> places = new LinkedHashMap<>();
    for (String name : component.relations()) {
      if (own.containsKey(name)) {
        places.put(new Place(origin, name), own.get(name));
      }
      peers.forEach(
          (peer, state) -> {
            Relation relation = state.program().relation(name);
            if (relation != null && !needInputs.containsKey(name)) {
              places.put(new Place(peer, name), relation);
            }
          });
    }
    if (component.stratified()) {
      saturate(places);
    } else {
      alternate(places);
    }
  }

  private void alternate(Map<Place, Relation> places) {
    Map<Place, Table> certain = new HashMap<>();
    for (Place place : places.keySet()) {
      certain.put(place, new Table());
    }
    Map<Place, Table> possible;
    int before;
    do {
      before = size(certain);
      estimate = certain;
      possible = saturate(places);
      estimate = possible;
      certain = saturate(places);
    } while (size(certain) > before);
    estimate = Map.of();
    if (size(possible) > size(certain) && guess()) {
      tables.putAll(possible);
    }
  }

  /** Starts from the stored facts. A rule is run again whenever a table that it read has grown. */
  private Map<Place, Table> saturate(Map<Place, Relation> places) {
    Map<Place, Table> result = new HashMap<>();
    for (Place place : places.keySet()) {
      var table = new Table();
      PeerState state = peers.get(place.peer());
      if (state != null) {
        table.addAll(state.facts().getOrDefault(place.relation(), List.of()));
      }
      result.put(place, table);
    }
    tables.putAll(result);
    Map<Place, Set<Place>> readers = new HashMap<>();
    Set<Place> stale = new HashSet<>(places.keySet());
    // Sweeping to and fro settles a long chain in a few rounds, whichever way it runs.
    for (var sweep = List.copyOf(places.entrySet()); !stale.isEmpty(); sweep = sweep.reversed()) {
      for (var entry : sweep) {
        Place place = entry.getKey();
        if (stale.remove(place)) {
          var caller = new Caller(place.peer(), own.containsKey(place.relation()));
          boolean grew = apply(entry.getValue().rules(), caller, table(place));
          caller.read.forEach(
              read -> readers.computeIfAbsent(read, _ -> new HashSet<>()).add(place));
          if (grew) {
            stale.addAll(readers.getOrDefault(place, Set.of()));
          }
        }
      }
    }
    return result;
  }

  private boolean apply(List<Rule> rules, Caller caller, Table table) {
    boolean grew = false;
    for (Rule rule : rules) {
      grew |=
          table.addAll(
              new NestedLoops(caller.peer, today, caller)
                  .solve(rule.head().arguments(), rule.body()));
    }
    return grew;
  }

  private Table table(Place place) {
    return requireNonNull(tables.get(place), place::toString);
  }

  private static int size(Map<Place, Table> tables) {
    return tables.values().stream().mapToInt(table -> table.rows.size()).sum();
  }

  private boolean guess() {
    guessed = true;
    return guess == Guess.ALL_HOLDS;
  }

  /** What one peer's rules, or the query's own text, may read. */
  private final class Caller implements NestedLoops.Tables {
    final Text peer;
    final boolean isQueryText;
    final Set<Place> read = new HashSet<>();

    Caller(Text peer, boolean isQueryText) {
      this.peer = peer;
      this.isQueryText = isQueryText;
    }

    @Override
    public @Nullable Table read(NestedLoops.Call call) {
      Atom atom = call.atom();
      if (!(call.peer() instanceof Text name) || !mayRead(atom, name) || fitsNoMode(call, name)) {
        return null;
      }
      if (needInputs.containsKey(atom.relation())) {
        return workOut(call, name);
      }
      var place = new Place(name, atom.relation());
      read.add(place);
      return call.negated() ? estimate.getOrDefault(place, table(place)) : table(place);
    }

    @Override
    public boolean canCompute(Atom atom, List<Boolean> given) {
      return CallPatterns.fits(needInputs.get(atom.relation()), given);
    }

    private @Nullable Table workOut(NestedLoops.Call call, Text target) {
      if (!canCompute(call.atom(), call.known().get().stream().map(Optional::isPresent).toList())) {
        return null;
      }
      Program program = requireNonNull(peers.get(target)).program();
      var table = new Table();
      for (Rule rule : requireNonNull(program.relation(call.atom().relation())).rules()) {
        table.addAll(
            new NestedLoops(target, today, new Caller(target, false))
                .solve(rule, call.known().get()));
      }
      return table;
    }

    private boolean fitsNoMode(NestedLoops.Call call, Text target) {
      return peers.get(target) instanceof PeerState state
          && state.surelyFitsNoMode(
              call.atom().relation(), call.mostGiven(), isQueryText || !target.equals(peer));
    }

    private boolean mayRead(Atom atom, Text target) {
      if (isQueryText && atom.peer() == null && own.containsKey(atom.relation())) {
        return true;
      }
      PeerState state = peers.get(target);
      if (state == null || !state.has(atom.relation(), atom.arguments().size())) {
        return false;
      }
      return (target.equals(peer) && (askedByOwner || !isQueryText))
          || state.mayAdmit(atom.relation(), origin, peer);
    }

    @Override
    public boolean guess() {
      return NaiveFixpoint.this.guess();
    }
  }
}
