package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.OUTSIDE;
import static org.peerlog.supply.gate.StandardTables.RAW;

import java.util.List;
import org.peerlog.datalog.value.Value;

/**
 * A member's part that loses its whole bill is a finding. A non-member's needs no bill, so a waiver
 * or its buyer's word would go on accepting it, whatever was inside.
 *
 * <p>Invariant: such a part keeps a bill for as long as it is bought, unless the write lists it as
 * raw, allows removals, or names each line that is to go.
 */
final class LostBillCheck implements GateCheck {
  @Override
  public List<String> tables() {
    return List.of(BOM, OUTSIDE);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    if (write.request.options().way() == WayIn.FACTS
        || write.request.allowsRemovals()
        || write.request.options().isForced()
        || !write.staged.removed(BOM).next()
        || !write.after.hasRows(OUTSIDE)) {
      return;
    }
    for (var removed = new KeyGroups(write.staged.removed(BOM)); removed.hasNext(); ) {
      Value part = removed.takeFirst().row()[0];
      if (!hasBill(write, write.after, part)
          && write.after.has(BOM, 1, part, use -> write.after.has(OUTSIDE, use[2]))
          && hasBill(write, write.before, part)
          && !(write.after.has(RAW, part) && !write.before.has(RAW, part))) {
        notes.needs(write.request.options().way() == WayIn.IMPORT ? "force" : "allow_removals");
        notes.problem(
            write.request.firstSectionOf(BOM),
            ("this would remove the whole bill of %s, which you still buy from a non-member, so no"
                    + " audit would see what is inside it; give its lines too")
                .formatted(write.quote(part)));
      }
    }
  }

  /** A reseller's line for the part itself is none. */
  private static boolean hasBill(Proposal write, PeerState peer, Value part) {
    return peer.has(
        BOM, 0, part, line -> !line[1].equals(part) || write.request.isAnotherMember(line[2]));
  }
}
