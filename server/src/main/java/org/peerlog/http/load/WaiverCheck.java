package org.peerlog.http.load;

import static org.peerlog.http.load.StandardTables.BOM;
import static org.peerlog.http.load.StandardTables.OUTSIDE;
import static org.peerlog.http.load.StandardTables.PART;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.feed.Spelling;
import org.peerlog.store.load.Comparison;
import org.peerlog.store.load.Origin;
import org.peerlog.store.load.RowCursor;
import org.peerlog.value.Value;

/**
 * In a dry run, warns of a waiver whose part or maker the peer does not know. It is not refused: it
 * can't make an audit pass, and it may be for a non-member that only a supplier lists.
 */
final class WaiverCheck implements LoadCheck {
  private static final String WAIVER = "waiver";
  private static final int MOST_WAIVERS = 10_000;

  private record Waived(Value part, Value maker) {}

  @Override
  public void check(LoadRequest request, Comparison staged, LoadNotes notes) {
    var tables = new StandardTables(staged.before());
    if (!request.isDryRun()
        || !staged.relations().contains(WAIVER)
        || !tables.areStandard()
        || !tables.columns(WAIVER).toString().startsWith("[part: text, maker: text")) {
      return;
    }
    Value self = request.self();
    Set<Value> members = request.members();
    Map<Waived, @Nullable Origin> unmatched = new LinkedHashMap<>();
    Set<Value> strangers = new HashSet<>();
    for (RowCursor given = staged.given(WAIVER);
        unmatched.size() < MOST_WAIVERS && given.next(); ) {
      var waived = new Waived(given.row()[0], given.row()[1]);
      if (!members.contains(waived.maker)) {
        strangers.add(waived.maker);
      } else if (!waived.maker.equals(self)) {
        continue; // The client asks that member.
      }
      unmatched.putIfAbsent(waived, given.origin());
    }
    for (RowCursor outside = staged.after(OUTSIDE); !strangers.isEmpty() && outside.next(); ) {
      strangers.remove(outside.row()[0]);
    }
    for (RowCursor parts : List.of(staged.after(PART), tables.productsAfter(staged))) {
      while (!unmatched.isEmpty() && parts.next()) {
        unmatched.remove(new Waived(parts.row()[0], self));
      }
    }
    for (RowCursor lines = staged.after(BOM); !unmatched.isEmpty() && lines.next(); ) {
      Value[] line = lines.row();
      unmatched.remove(new Waived(line[0], self));
      unmatched.remove(new Waived(line[1], line[2]));
      unmatched.remove(new Waived(line[1], members.contains(line[2]) ? line[2] : self));
    }
    Map<String, Value> bySkeleton = new HashMap<>();
    members.forEach(member -> bySkeleton.put(Spelling.skeleton(member.toString()), member));
    unmatched.forEach(
        (waived, origin) ->
            notes.warning(
                origin,
                strangers.contains(waived.maker)
                    ? unknownMaker(waived.maker, bySkeleton)
                    : "you have no part \"%s\" from %s to waive; check its spelling"
                        .formatted(waived.part, waived.maker)));
  }

  private static String unknownMaker(Value maker, Map<String, Value> members) {
    return "maker \"%s\" is neither a member nor in `outside`; %s"
        .formatted(
            maker,
            members.get(Spelling.skeleton(maker.toString())) instanceof Value member
                ? "the member's name is " + member
                : "the waiver counts only if a supplier buys from a non-member of that name");
  }
}
