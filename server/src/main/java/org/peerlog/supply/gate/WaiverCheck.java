package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.OUTSIDE;
import static org.peerlog.supply.gate.StandardTables.PART;
import static org.peerlog.supply.gate.StandardTables.PRODUCT;

import java.util.List;
import java.util.stream.Stream;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.StagedRow;
import org.peerlog.supply.feed.MemberNames;
import org.peerlog.supply.form.Reason;

/**
 * Refuses a new waiver with an unknown code in its {@code reasons}, and warns of one whose {@code
 * product} is unknown. In a dry run, it also warns of a waiver whose part or maker the peer does
 * not know. It is not refused: it can't make an audit pass, and it may be for a non-member that
 * only a supplier lists.
 */
final class WaiverCheck implements GateCheck {
  private static final List<String> CODES = Stream.of(Reason.values()).map(Reason::code).toList();

  @Override
  public List<String> tables() {
    return List.of(BOM);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    LoadRequest request = write.request;
    checkScopes(write, notes);
    if (!request.isDryRun() || !StandardTables.fits(write.after.rules(), StandardTables.WAIVER)) {
      return;
    }
    var members = new MemberNames(request.directory());
    for (var given = new KeyGroups(write.staged.given(StandardTables.WAIVER), 2);
        given.hasNext(); ) {
      StagedRow waiver = given.takeFirst();
      Value part = waiver.row()[0];
      Value maker = waiver.row()[1];
      // The client asks another member about its parts.
      if (request.isAnotherMember(maker) || isKnown(write, part, maker)) {
        continue;
      }
      notes.warning(
          waiver.origin(),
          request.isMember(maker) || write.after.has(OUTSIDE, maker)
              ? "you have no part \"%s\" from %s to waive; check its spelling"
                  .formatted(part, maker)
              : unknownMaker(maker, members));
    }
  }

  private static void checkScopes(Proposal write, LoadNotes notes) {
    List<String> columns = StandardTables.columnNames(write.after.rules(), StandardTables.WAIVER);
    int products = columns.indexOf("product");
    int reasons = columns.indexOf("reasons");
    for (RowCursor added = write.staged.added(StandardTables.WAIVER);
        products >= 0 && reasons >= 0 && added.next(); ) {
      Value product = added.row()[products];
      if (!product.toString().isEmpty()
          && Stream.of(PART, PRODUCT, BOM).noneMatch(in -> write.after.has(in, product))) {
        notes.warning(
            added,
            "you have no product \"%s\", so this waiver accepts nothing; check its spelling"
                .formatted(product));
      }
      for (String code : added.row()[reasons].toString().split("\\s+", -1)) {
        if (!code.isEmpty() && !CODES.contains(code)) {
          notes.unmatched(
              added.origin(),
              "reasons has \"%s\", which is no finding's code; give some of these, between spaces: %s"
                  .formatted(code, String.join(" ", CODES)));
        }
      }
    }
  }

  private static boolean isKnown(Proposal write, Value part, Value maker) {
    PeerState after = write.after;
    return maker.equals(write.request.self())
        ? after.usesOwn(part) || Stream.of(PART, PRODUCT, BOM).anyMatch(in -> after.has(in, part))
        : after.has(BOM, 1, part, line -> line[2].equals(maker));
  }

  private static String unknownMaker(Value maker, MemberNames members) {
    return "maker \"%s\" is neither a member nor in `outside`; %s"
        .formatted(
            maker,
            members.like(maker) instanceof Value member
                ? "the member's name is " + member
                : "the waiver counts only if a supplier buys from a non-member of that name");
  }
}
