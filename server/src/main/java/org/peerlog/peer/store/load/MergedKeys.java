package org.peerlog.peer.store.load;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Several streams as one. It is a tournament tree, which takes one comparison for each level. */
final class MergedKeys implements SortedKeys {
  private final SortedKeys[] sources;
  private final byte[] @Nullable [] heads;

  /** By inner node, the source that lost there. Node 0 has the winner. */
  private final int[] losers;

  static SortedKeys of(List<SortedKeys> sources) {
    return sources.size() == 1 ? sources.getFirst() : new MergedKeys(sources);
  }

  private MergedKeys(List<SortedKeys> all) {
    sources = all.toArray(SortedKeys[]::new);
    heads = new byte[Math.max(1, sources.length)][];
    losers = new int[heads.length];
    for (int i = 0; i < sources.length; i++) {
      heads[i] = sources[i].peek();
    }
    losers[0] = play(1);
  }

  private int play(int node) {
    if (node >= heads.length) {
      return node - heads.length;
    }
    int left = play(2 * node);
    int right = play(2 * node + 1);
    boolean leftWins = isBefore(left, right);
    losers[node] = leftWins ? right : left;
    return leftWins ? left : right;
  }

  private boolean isBefore(int one, int other) {
    byte[] first = heads[one];
    byte[] second = heads[other];
    return first != null && (second == null || Arrays.compareUnsigned(first, second) < 0);
  }

  @Override
  public byte @Nullable [] peek() {
    return heads[losers[0]];
  }

  @Override
  public void advance() {
    int winner = losers[0];
    sources[winner].advance();
    heads[winner] = sources[winner].peek();
    for (int node = (winner + heads.length) / 2; node > 0; node /= 2) {
      int waiting = losers[node];
      if (isBefore(waiting, winner)) {
        losers[node] = winner;
        winner = waiting;
      }
    }
    losers[0] = winner;
  }
}
