package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.CERTIFICATE;
import static org.peerlog.supply.gate.StandardTables.SITE_CERTIFICATE;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.supply.feed.Spelling;

/**
 * Warns of a new certificate whose standard is not accepted but is like one that is, as AS9100D is
 * like AS9100. Audits match names exactly, so it counts for nothing. That passes no part, and a
 * refusal would hold up the revocations in the same load.
 */
final class StandardNameCheck implements GateCheck {
  private static final int STANDARD = 1;

  /** So many judged names are kept at once. */
  private static final int MOST_NAMES = 100;

  @Override
  public List<String> tables() {
    return List.of(CERTIFICATE, SITE_CERTIFICATE);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    Set<Value> seen = new HashSet<>();
    for (String table : tables()) {
      int expires = table.equals(CERTIFICATE) ? 2 : 5;
      for (RowCursor added = write.staged.added(table); added.next(); ) {
        Value[] row = added.row();
        if (seen.size() == MOST_NAMES) {
          seen.clear();
        }
        if (row[expires].compareTo(write.today) >= 0
            && seen.add(row[STANDARD])
            && !write.after.has(Coverage.ACCEPTED, row[STANDARD])
            && acceptedLike(write.after, row[STANDARD]) instanceof Value meant) {
          notes.warning(
              added.origin(),
              ("standard \"%s\" is not accepted, so its certificates count for nothing. If it is"
                      + " %s, write that. Otherwise list it in `standard`, as your buyers must too")
                  .formatted(row[STANDARD], write.quote(meant)));
        }
      }
    }
  }

  /** The accepted standard that a name may stand for, if there is one. */
  static @Nullable Value acceptedLike(PeerState peer, Value name) {
    Set<Value> accepted = new TreeSet<>();
    peer.forEach(Coverage.ACCEPTED, _ -> {}, row -> accepted.add(row[0]));
    return accepted.stream()
        .filter(each -> Spelling.mayBeOneStandard(each.toString(), name.toString()))
        .findFirst()
        .orElse(null);
  }
}
