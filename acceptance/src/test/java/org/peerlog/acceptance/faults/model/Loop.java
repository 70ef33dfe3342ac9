package org.peerlog.acceptance.faults.model;

import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * A {@link Ring} whose loop goes three times round the peers, so that nodes learn verified paths.
 * Writes break, divert and mend it, so those paths are often out of date. Many writes also hold
 * both long and short facts, which the store keeps in different column families.
 */
public final class Loop implements Graph {
  private static final List<String> LAPS = List.of(Link.CORE, "second", "third");
  private static final int WRITES_PER_BREAK = 50;
  private static final int RULES_PER_TABLED = 80;
  private static final int DIVERSION = 7;

  /** Ids of these lengths fall on both sides of the store's threshold for a long key. */
  private static final List<Integer> PADDINGS = List.of(0, 0, 0, 240, 245, 250, 300, 1500);

  private final Ring ring;

  public Loop(List<String> peers) {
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
  public String id(long number) {
    return padded("w" + number, (int) (number % PADDINGS.size()));
  }

  @Override
  public PeerState initial(String peer, String id, RandomGenerator random) {
    return new PeerState(rules(peer, id, random), Set.copyOf(laps(peer, 1)), Set.of(Link.CORE));
  }

  @Override
  public Change.Rules rules(String peer, String id, RandomGenerator random) {
    return new Change.Rules(
        id, ring.after(peer, 1), random.nextBoolean(), random.nextInt(RULES_PER_TABLED) == 0);
  }

  /** Mends this peer's part of the loop, and sometimes breaks or diverts one link of it. */
  @Override
  public Change.Facts facts(String peer, String id, Set<Link> oldStamps, RandomGenerator random) {
    Change.Facts facts = ring.facts(peer, id, oldStamps, random);
    var unlink = new HashSet<>(facts.unlink());
    var link = new HashSet<>(facts.link());
    var withdraw = new HashSet<>(facts.withdraw());
    var approve = new HashSet<>(facts.approve());
    unlink.addAll(laps(peer, DIVERSION));
    link.addAll(laps(peer, 1));
    if (random.nextInt(WRITES_PER_BREAK) == 0) {
      int lap = random.nextInt(LAPS.size());
      link.remove(laps(peer, 1).get(lap));
      unlink.add(laps(peer, 1).get(lap));
      if (random.nextBoolean()) {
        link.add(laps(peer, DIVERSION).get(lap));
      }
    }
    (random.nextBoolean() ? approve : withdraw).add(padded("b", random.nextInt(PADDINGS.size())));
    return new Change.Facts(id, unlink, link, withdraw, approve);
  }

  private List<Link> laps(String peer, int stride) {
    String next = ring.after(peer, stride);
    return List.of(
        new Link(LAPS.get(0), LAPS.get(1), next),
        new Link(LAPS.get(1), LAPS.get(2), next),
        new Link(LAPS.get(2), LAPS.get(0), next));
  }

  private static String padded(String name, int padding) {
    return name + "-".repeat(PADDINGS.get(padding));
  }
}
