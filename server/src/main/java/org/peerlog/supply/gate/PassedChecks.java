package org.peerlog.supply.gate;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.peerlog.peer.store.load.Comparison;

/**
 * The checks that had nothing to say of one merged upload, and the relations that each read. A
 * later attempt repeats only the others, and those that read what has been written since.
 */
public final class PassedChecks {
  private final Map<GateCheck, Set<String>> reads = new HashMap<>();

  void runUnlessItStands(GateCheck check, Proposal write, LoadNotes notes) {
    Comparison staged = write.staged;
    if (reads.get(check) instanceof Set<String> read && staged.adoptEarlierReads(read)) {
      return;
    }
    long remarks = notes.count() + write.history.count();
    Set<String> read = staged.readsOf(() -> check.check(write, notes));
    if (!staged.followsAnother() && notes.count() + write.history.count() == remarks) {
      reads.put(check, read);
    }
  }
}
