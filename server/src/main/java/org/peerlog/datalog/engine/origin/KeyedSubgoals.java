package org.peerlog.datalog.engine.origin;

import static java.util.Objects.requireNonNull;

import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.KeyedRows;
import org.peerlog.datalog.engine.collection.SpillingRowSet;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/**
 * Numbers a walk's subgoals as the keys of {@link KeyedRows}, so that the walk needs no set of its
 * own. A subgoal is given as {@link org.peerlog.datalog.engine.wire.WalkEntry#subgoal} does.
 */
final class KeyedSubgoals {
  private final KeyedRows keyed;
  private final Directory directory;
  private final MemoryAccount memory;
  private final ByteWriter bytes = new ByteWriter(0);
  private final Row binding = new Row();
  private final Row name = new Row();
  private final Row[] keys = new Row[SpillingRowSet.GROUP];

  KeyedSubgoals(KeyedRows keyed, Directory directory, MemoryAccount memory) {
    this.keyed = keyed;
    this.directory = directory;
    this.memory = memory;
  }

  void number(EntryGroup group) {
    int room = bytes.array().length;
    bytes.clear();
    for (int i = 0; i < group.size(); i++) {
      if (keys[i] == null) {
        keys[i] = new Row();
      }
      int from = bytes.size();
      bytes.putRaw(group.binding(i, binding)).putRaw(directory.encodedNameOf(group.peer(i), name));
      keys[i].wrap(bytes.array(), from, bytes.size());
    }
    memory.resize(room, bytes.array().length);
    keyed.number(keys, group.size(), group.numbers);
  }

  Row subgoal(int number) {
    Row key = keyed.key(number);
    Peer peer = requireNonNull(directory.peer(key.columns(1, 1).reader().getValue()));
    return new ByteWriter(2 * key.length()).putVarint(peer.id()).putRow(key.columns(0, 1)).asRow();
  }
}
