package org.peerlog.acceptance.faults.model;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A {@link Ring} with tiers of parts under each core. A step calls many peers at once, so its
 * batches are worth sorting. Most parts are seldom written, so their hash index is used.
 */
public final class Web implements Graph {
  private static final int TIERS = 6;
  private static final int WIDTH = 8;
  private static final int WRITES_PER_TIER_CHANGE = 8;

  private final Ring ring;

  public Web(List<String> peers) {
    ring = new Ring(peers);
  }

  @Override
  public List<String> peers() {
    return ring.peers();
  }

  @Override
  public List<Question.Kind> kinds() {
    return List.copyOf(EnumSet.range(Question.Kind.SOURCES, Question.Kind.APPROVALS));
  }

  @Override
  public PeerState initial(String peer, String id, RandomGenerator random) {
    PeerState state = ring.initial(peer, id, random);
    var links = new HashSet<>(state.links());
    IntStream.range(0, WIDTH)
        .forEach(i -> links.add(new Link(Link.CORE, part(i), ring.after(peer, 2 + 3 * i))));
    tierLinks(peer).stream().filter(_ -> random.nextBoolean()).forEach(links::add);
    return new PeerState(state.rules(), links, state.approved());
  }

  @Override
  public Change.Rules rules(String peer, String id, RandomGenerator random) {
    return ring.rules(peer, id, random);
  }

  @Override
  public Change.Facts facts(String peer, String id, Set<Link> oldStamps, RandomGenerator random) {
    Change.Facts facts = ring.facts(peer, id, oldStamps, random);
    if (random.nextInt(WRITES_PER_TIER_CHANGE) > 0) {
      return facts;
    }
    Link changed = Ring.any(tierLinks(peer), random);
    var unlink = new HashSet<>(facts.unlink());
    var link = new HashSet<>(facts.link());
    var withdraw = new HashSet<>(facts.withdraw());
    var approve = new HashSet<>(facts.approve());
    (random.nextBoolean() ? link : unlink).add(changed);
    (random.nextBoolean() ? approve : withdraw).add(changed.part());
    return new Change.Facts(id, unlink, link, withdraw, approve);
  }

  /** Each part may be made of two in the tier below. */
  private List<Link> tierLinks(String peer) {
    var links = new ArrayList<Link>();
    for (int i = 0; i < (TIERS - 1) * WIDTH; i++) {
      int below = (i / WIDTH + 1) * WIDTH;
      links.add(new Link(part(i), part(below + i % WIDTH), ring.after(peer, 1 + i)));
      links.add(new Link(part(i), part(below + (i + 3) % WIDTH), ring.after(peer, -2 * i)));
    }
    return links;
  }

  private static String part(int number) {
    return "k" + number;
  }
}
