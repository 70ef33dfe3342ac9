package org.peerlog.http.load;

import static org.peerlog.http.load.StandardTables.BOM;
import static org.peerlog.http.load.StandardTables.OUTSIDE;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Check;
import org.peerlog.feed.Spelling;
import org.peerlog.store.load.Comparison;
import org.peerlog.store.load.Origin;
import org.peerlog.store.load.RowCursor;
import org.peerlog.value.Value;

/**
 * Refuses to list a member in {@code outside}, where an audit would not ask it. Warns of a supplier
 * that is in neither, for which audits are incomplete.
 */
final class SupplierCheck implements LoadCheck {
  private static final int MOST_UNKNOWN = 50_000;

  @Override
  public Check name() {
    return Check.OUTSIDE;
  }

  @Override
  public void check(LoadRequest request, Comparison staged, LoadNotes notes) {
    if (!new StandardTables(staged.before()).areStandard()) {
      return;
    }
    Set<Value> members = request.members();
    Map<String, Value> bySkeleton = new HashMap<>();
    members.forEach(member -> bySkeleton.put(Spelling.skeleton(member.toString()), member));
    if (staged.relations().contains(OUTSIDE) && !request.skips(name())) {
      for (RowCursor added = staged.added(OUTSIDE); added.next(); ) {
        Value supplier = added.row()[0];
        if (bySkeleton.get(Spelling.skeleton(supplier.toString())) instanceof Value member) {
          notes.problem(
              added,
              ("supplier \"%s\" is the member %s, which answers for its own parts; delete this"
                      + " line, and write the member's name in the bills")
                  .formatted(supplier, members.contains(supplier) ? supplier : member));
        }
      }
    }
    if (request.isDryRun()) {
      warnOfUnknown(staged.after(BOM), staged, members, bySkeleton, notes);
    } else if (staged.relations().contains(BOM)) {
      warnOfUnknown(staged.added(BOM), staged, members, bySkeleton, notes);
    }
  }

  private static void warnOfUnknown(
      RowCursor lines,
      Comparison staged,
      Set<Value> members,
      Map<String, Value> bySkeleton,
      LoadNotes notes) {
    Map<Value, @Nullable Origin> unknown = new LinkedHashMap<>();
    while (lines.next() && unknown.size() < MOST_UNKNOWN) {
      Value supplier = lines.row()[2];
      if (!members.contains(supplier)) {
        unknown.putIfAbsent(supplier, lines.origin());
      }
    }
    for (RowCursor outside = staged.after(OUTSIDE); !unknown.isEmpty() && outside.next(); ) {
      unknown.remove(outside.row()[0]);
    }
    unknown.forEach(
        (supplier, origin) ->
            notes.warning(
                origin,
                "supplier \"%s\" is neither a member nor in `outside`, so audits that reach it are incomplete; %s"
                    .formatted(
                        supplier,
                        bySkeleton.get(Spelling.skeleton(supplier.toString()))
                                instanceof Value member
                            ? "the member's name is " + member
                            : "write the member's name, or list it in outside.csv")));
  }
}
