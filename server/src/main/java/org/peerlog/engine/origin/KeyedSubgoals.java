package org.peerlog.engine.origin;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.peerlog.directory.Directory;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.KeyedRows;
import org.peerlog.engine.collection.SpillingRowSet;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.MalformedException;
import org.peerlog.value.Row;
import org.peerlog.value.SizeLimits;

/**
 * Numbers a walk's subgoals as the keys of {@link KeyedRows}, so that the walk needs no set of its
 * own. A subgoal is given as {@link org.peerlog.engine.wire.WalkEntry#subgoal} does.
 */
final class KeyedSubgoals {
  private final KeyedRows keyed;
  private final Directory directory;
  private final MemoryAccount memory;
  private final ByteWriter bytes = new ByteWriter(0);
  private final ByteReader in = Row.EMPTY.reader();
  private final Row[] keys = new Row[SpillingRowSet.GROUP];

  KeyedSubgoals(KeyedRows keyed, Directory directory, MemoryAccount memory) {
    this.keyed = keyed;
    this.directory = directory;
    this.memory = memory;
  }

  /**
   * Numbers at most so many subgoals, and returns how many. If one is at an unknown peer, it is the
   * last, and gets -1.
   *
   * @param views of subgoals that are not checked yet. They are pointed elsewhere.
   * @throws MalformedException if a binding is not one value
   */
  int number(List<Row> views, int most, int[] numbers) {
    int room = bytes.array().length;
    bytes.clear();
    int count = 0;
    while (count < most
        && directory.peer(in.wrap(views.get(count)).getInt()) instanceof Peer peer) {
      Row view = in.getRow(views.get(count));
      view.checkWidth(KeyedRows.KEY_COLUMNS - 1);
      if (!SizeLimits.fits(view)) {
        throw new MalformedException("too long a binding");
      }
      int from = bytes.size();
      bytes.putRaw(view).putValue(peer.name());
      keys[count++] = view.wrap(bytes.array(), from, bytes.size());
    }
    memory.resize(room, bytes.array().length);
    keyed.number(keys, count, numbers);
    if (count < most) {
      numbers[count++] = -1;
    }
    return count;
  }

  Row subgoal(int number) {
    Row key = keyed.key(number);
    Peer peer = requireNonNull(directory.peer(key.columns(1, 1).reader().getValue()));
    return new ByteWriter(2 * key.length()).putVarint(peer.id()).putRow(key.columns(0, 1)).asRow();
  }
}
