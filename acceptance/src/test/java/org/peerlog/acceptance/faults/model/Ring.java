package org.peerlog.acceptance.faults.model;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * The supply graph. Each peer's core is made of the next one's, so a question about it goes round
 * them all. Side links, which come and go, make shorter chains and loops.
 */
public record Ring(List<String> peers) implements Graph {
  public static final List<String> PARTS = List.of(Link.CORE, "a", "b");

  @Override
  public List<Question.Kind> kinds() {
    return List.copyOf(EnumSet.range(Question.Kind.SOURCES, Question.Kind.NOT_IN_LOOP));
  }

  @Override
  public PeerState initial(String peer, String id, RandomGenerator random) {
    var links = new HashSet<>(Set.of(new Link(Link.CORE, Link.CORE, after(peer, 1))));
    sideLinks(peer).stream().filter(_ -> random.nextBoolean()).forEach(links::add);
    return new PeerState(rules(peer, id, random), links, Set.of(Link.CORE));
  }

  @Override
  public Change.Rules rules(String peer, String id, RandomGenerator random) {
    return new Change.Rules(id, after(peer, 1), random.nextBoolean(), random.nextInt(8) == 0);
  }

  /** Sets or clears one side link and one approval, and replaces earlier writes' stamps. */
  @Override
  public Change.Facts facts(String peer, String id, Set<Link> oldStamps, RandomGenerator random) {
    var unlink = new HashSet<>(oldStamps);
    var link = new HashSet<>(Set.of(stamp(peer, id)));
    (random.nextBoolean() ? link : unlink).add(any(sideLinks(peer), random));
    Set<String> part = Set.of(any(PARTS, random));
    return random.nextBoolean()
        ? new Change.Facts(id, unlink, link, part, Set.of())
        : new Change.Facts(id, unlink, link, Set.of(), part);
  }

  public static Link stamp(String peer, String id) {
    return new Link(Link.CORE, id, peer);
  }

  public static <T> T any(List<T> choices, RandomGenerator random) {
    return choices.get(random.nextInt(choices.size()));
  }

  private List<Link> sideLinks(String peer) {
    var links = new ArrayList<Link>();
    links.add(new Link(Link.CORE, "a", after(peer, 2)));
    links.add(new Link("a", "a", after(peer, 1)));
    links.add(new Link("a", "b", after(peer, 5)));
    links.add(new Link("b", "a", after(peer, -5)));
    links.add(new Link("b", "b", after(peer, 3)));
    return links;
  }

  String after(String peer, int steps) {
    return peers.get(Math.floorMod(peers.indexOf(peer) + steps, peers.size()));
  }
}
