package org.peerlog.simulation.workload;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.peerlog.datalog.value.Value;
import org.peerlog.simulation.oracle.PeerState;
import org.peerlog.simulation.workload.Habits.Lines;

/**
 * Who may call whom for a query of {@link OwnRules}, by a search that evaluates no rule. A part
 * that is only listed is never asked for its bill, and one that is only called never for its
 * status.
 */
public final class NeededCalls {
  /** The caller, when the query's own text makes a call. */
  public static final String QUERY = "";

  private static final Pattern ROOT = Pattern.compile("part\\d{3}");
  private static final Pattern SECOND_CALL = Pattern.compile("(\\w+)@M\\(");

  public record Call(String caller, String callee, String relation) {}

  private record Subgoal(String peer, String relation, String subject) {}

  private final OwnRules workload;
  private final Function<String, List<PeerState>> states;
  private final List<String> secondCalls;
  private final Set<Call> calls = new HashSet<>();
  private final Set<Subgoal> seen = new HashSet<>();

  private NeededCalls(OwnRules workload, String query, Function<String, List<PeerState>> states) {
    this.workload = workload;
    this.states = states;
    secondCalls = SECOND_CALL.matcher(query).results().map(it -> it.group(1)).toList();
  }

  /**
   * @param states each version of a peer that the query may have read
   */
  public static Set<Call> of(
      OwnRules workload, String query, Function<String, List<PeerState>> states) {
    var search = new NeededCalls(workload, query, states);
    for (var root : ROOT.matcher(query).results().toList()) {
      String maker = workload.makerOf(root.group());
      search.call(QUERY, maker, "source", root.group());
      if (query.contains("all(P, S) :- seed")) {
        search.list(maker, root.group());
      }
    }
    return search.calls;
  }

  private void list(String maker, String part) {
    secondCalls.forEach(relation -> call(QUERY, maker, relation, part));
  }

  private void call(String caller, String peer, String relation, String subject) {
    calls.add(new Call(caller, peer, relation));
    if (!workload.peers().contains(peer) || !seen.add(new Subgoal(peer, relation, subject))) {
      return;
    }
    for (PeerState state : states.apply(peer)) {
      switch (relation) {
        case "source" -> followBill(peer, state, subject);
        case "status", "certified" -> askCertifier(peer, state, subject);
        case "approved", "opinion" -> refer(caller, peer, state, subject);
        default -> {}
      }
    }
  }

  private void followBill(String peer, PeerState state, String whole) {
    Habits habits = Habits.of(state.program().source());
    for (List<Value> line : rows(state, "bom", whole)) {
      String part = line.get(1).toString();
      String maker = line.get(2).toString();
      if (mayHold(habits.listed(), peer, state, line)) {
        list(maker, part);
      }
      if (mayHold(habits.called(), peer, state, line)) {
        call(peer, maker, "source", part);
      }
    }
    if (habits.passesThrough()) {
      follow(peer, state, "through", "source", whole);
    }
  }

  private boolean mayHold(Lines lines, String peer, PeerState state, List<Value> line) {
    String part = line.get(1).toString();
    String maker = line.get(2).toString();
    return switch (lines) {
      case ALL, IN_SEASON -> true;
      case NONE -> false;
      case OWN -> maker.equals(peer);
      case BOUGHT -> !maker.equals(peer);
      case SEALED -> !rows(state, "sealed", part).isEmpty();
      case UNSEALED -> rows(state, "sealed", part).isEmpty();
      case NO_KITS -> rows(state, "kit", part).isEmpty();
      case OUTSIDE_KITS -> rows(state, "kit", line.getFirst().toString()).isEmpty();
      case SOUND_AT_THE_SUPPLIER -> {
        call(peer, maker, "bad", part);
        yield true;
      }
    };
  }

  private void askCertifier(String peer, PeerState state, String part) {
    String certifier = workload.certifierOf(peer);
    switch (Habits.of(state.program().source()).status()) {
      case OWN_RECORDS -> {}
      case CERTIFIER, EITHER, COUNTED -> call(peer, certifier, "approved", part);
      case FILED -> follow(peer, state, "filed", "approved", part);
      case COUNTERSIGNED -> {
        call(peer, certifier, "approved", part);
        call(peer, certifier, "withdrawn", part);
      }
      case PASSED_ON -> call(peer, certifier, "opinion", part);
    }
  }

  /** The second certifier's answers may go straight to the maker, so it must admit that too. */
  private void refer(String maker, String peer, PeerState state, String subject) {
    follow(peer, state, "referred", "approved", subject);
    rows(state, "referred", subject)
        .forEach(link -> calls.add(new Call(maker, link.get(2).toString(), "approved")));
  }

  private void follow(String peer, PeerState state, String links, String relation, String subject) {
    rows(state, links, subject)
        .forEach(link -> call(peer, link.get(2).toString(), relation, link.get(1).toString()));
  }

  private static List<List<Value>> rows(PeerState state, String relation, String key) {
    return state.facts().getOrDefault(relation, List.of()).stream()
        .filter(row -> row.getFirst().equals(Value.of(key)))
        .toList();
  }
}
