package org.peerlog.keelworks.graph;

/**
 * How large a consortium is.
 *
 * <p>Above 20 million facts the graph grows by adding programmes: separately drawn families of
 * parts, made by the same members with the same suppliers. So answers keep their size and sharing.
 *
 * @param facts about how many facts audits may reach, over all peers
 * @param unrelated how many times as many facts to add, which no audit reaches
 * @param manyLoops whether to make the variant that has thousands of loops, which carry
 *     sub-assemblies and lead into each other, and which writes break and mend
 */
public record Scale(int peers, long facts, int unrelated, boolean manyLoops) {
  private static final long PROGRAMME_FACTS = 20_000_000;

  public Scale {
    if (peers < 2 || peers > Parts.MAX_PEERS) {
      throw new IllegalArgumentException("peers must be from 2 to " + Parts.MAX_PEERS);
    }
    if (facts < 100L * peers) {
      throw new IllegalArgumentException("there must be at least 100 facts for each peer");
    }
    if (unrelated < 0 || programmesOf(facts) * (1L + unrelated) > Parts.MAX_PROGRAMMES) {
      throw new IllegalArgumentException("too many facts, with the unrelated ones");
    }
  }

  public Scale(int peers, long facts, int unrelated) {
    this(peers, facts, unrelated, /* manyLoops= */ false);
  }

  public Scale(int peers, long facts) {
    this(peers, facts, 0);
  }

  /** The programmes that audits draw their subjects from. */
  public int programmes() {
    return (int) programmesOf(facts);
  }

  /** The programmes that are loaded, unrelated ones included. */
  public int loadedProgrammes() {
    return programmes() * (1 + unrelated);
  }

  long factsPerProgramme() {
    return facts / programmes();
  }

  private static long programmesOf(long facts) {
    return Math.max(1, facts / PROGRAMME_FACTS);
  }
}
