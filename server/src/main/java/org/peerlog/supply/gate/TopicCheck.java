package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.DECLARATION;
import static org.peerlog.supply.gate.StandardTables.RESTRICTED;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.peerlog.client.Check;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Folding;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.supply.feed.Spelling;

/**
 * Refuses a second spelling of a topic. A screen of the first would miss a restricted value, or let
 * {@code *} cover a declared part.
 */
final class TopicCheck implements GateCheck {
  @Override
  public Check name() {
    return Check.NAMES;
  }

  @Override
  public List<String> tables() {
    return List.of(DECLARATION, RESTRICTED);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    if (!write.staged.changes(DECLARATION) && !write.staged.changes(RESTRICTED)) {
      return;
    }
    Map<String, Set<String>> keysBySkeleton = new HashMap<>();
    Set<Value> seen = new HashSet<>();
    Consumer<Value> add =
        topic -> {
          if (isFirst(topic, seen)) {
            String key = Folding.keyOf(topic.toString());
            keysBySkeleton.computeIfAbsent(Spelling.skeleton(key), _ -> new HashSet<>()).add(key);
          }
        };
    write.after.names(RESTRICTED, 0).search(_ -> true, add);
    write.after.forEach(DECLARATION, 0, TraceTable.ANY, each -> add.accept(each.row()[2]));
    Set<Value> judged = new HashSet<>();
    for (TraceTable table : List.of(TraceTable.RESTRICTED, TraceTable.DECLARATION)) {
      for (RowCursor rows = write.staged.added(table.relation); rows.next(); ) {
        Value topic = rows.row()[table.folded.getFirst()];
        if (isFirst(topic, judged)) {
          String key = Folding.keyOf(topic.toString());
          keysBySkeleton.getOrDefault(Spelling.skeleton(key), Set.of()).stream()
              .filter(other -> RespeltParts.areTwins(key, other))
              .findFirst()
              .ifPresent(
                  other ->
                      notes.problem(
                          rows,
                          "a screen of the topic \"%s\" would not read this row of \"%s\"; spell them alike"
                              .formatted(write.quote(other), topic)));
        }
      }
    }
  }

  private static boolean isFirst(Value topic, Set<Value> seen) {
    boolean isFirst = seen.add(topic);
    Fuel.spend(1, isFirst ? 3 * RowMemory.bytesOf(new Value[] {topic}) : 0);
    return isFirst;
  }
}
