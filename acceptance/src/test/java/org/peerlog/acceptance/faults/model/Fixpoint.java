package org.peerlog.acceptance.faults.model;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The right answer over some of the peers, by graph search. A peer that is left out is unknown, not
 * empty: {@link #rows} holds only what is true whatever it would say. A row is its values with
 * spaces between.
 */
public final class Fixpoint {
  private record Source(String part, String maker) {
    String row() {
      return part + " " + maker;
    }
  }

  private record Closure(Set<Source> sources, Set<String> unknown) {}

  private final Map<String, PeerState> states;
  private final Set<String> rows = new HashSet<>();
  private final Set<String> lacking = new TreeSet<>();

  public Fixpoint(Question question, Map<String, PeerState> states) {
    this.states = states;
    String part = question.kind() == Question.Kind.NOT_IN_LOOP ? "a" : Link.CORE;
    Closure own = closure(new Source(part, question.origin()));
    lacking.addAll(own.unknown);
    switch (question.kind()) {
      case SOURCES -> own.sources.forEach(source -> rows.add(source.row()));
      case AUDIT -> own.sources.forEach(this::addStatus);
      case APPROVALS ->
          own.sources.stream().map(Source::maker).distinct().forEach(this::addApprovals);
      case TENFOLD -> own.sources.forEach(this::addTenfold);
      case COUNT -> {
        if (own.unknown.isEmpty()) {
          rows.add(String.valueOf(own.sources.size()));
        }
      }
      case NOT_NEARBY -> addDifference(own, closure(new Source("a", question.other())));
      case NOT_IN_LOOP -> addDifference(own, closure(new Source(Link.CORE, question.other())));
    }
  }

  public Set<String> rows() {
    return rows;
  }

  /** The peers that were left out and are needed. With none, the rows are the whole answer. */
  public Set<String> lacking() {
    return lacking;
  }

  private Closure closure(Source root) {
    var closure = new Closure(new HashSet<>(), new HashSet<>());
    var seen = new HashSet<>(List.of(root));
    var pending = new ArrayDeque<>(List.of(root));
    while (pending.poll() instanceof Source(String part, String maker)) {
      if (!(states.get(maker) instanceof PeerState state)) {
        closure.unknown.add(maker);
        continue;
      }
      if (part.equals(Link.CORE)) {
        closure.sources.add(new Source(state.rules().id(), maker));
      }
      for (Link link : state.links()) {
        if (link.part().equals(part)) {
          var source = new Source(link.component(), link.supplier());
          closure.sources.add(source);
          if (seen.add(source)) {
            pending.add(source);
          }
        }
      }
    }
    return closure;
  }

  private void addStatus(Source source) {
    if (Ring.PARTS.contains(source.part) && need(source.maker) instanceof PeerState maker) {
      PeerState certifier = maker.rules().selfCertifying() ? maker : need(maker.rules().next());
      if (certifier != null) {
        boolean approved = certifier.approved().contains(source.part);
        rows.add(source.row() + (approved ? " certified" : " uncertified"));
      }
    }
  }

  private void addTenfold(Source source) {
    for (int digit = 0; digit < 10; digit++) {
      rows.add(source.row() + " " + digit);
    }
  }

  private void addApprovals(String maker) {
    if (need(maker) instanceof PeerState state) {
      state.approved().forEach(part -> rows.add(maker + " " + part));
    }
  }

  private void addDifference(Closure own, Closure excluded) {
    for (Source source : own.sources) {
      if (!excluded.sources.contains(source)) {
        lacking.addAll(excluded.unknown);
        if (excluded.unknown.isEmpty()) {
          rows.add(source.row());
        }
      }
    }
  }

  private @Nullable PeerState need(String peer) {
    if (!states.containsKey(peer)) {
      lacking.add(peer);
    }
    return states.get(peer);
  }
}
