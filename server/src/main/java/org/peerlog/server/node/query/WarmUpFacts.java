package org.peerlog.server.node.query;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.peerlog.datalog.engine.path.PathSettings;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/** A peer for the {@link QueryWarmUp}. Its part P0 is made of its supplier's P1, and so on. */
final class WarmUpFacts implements Snapshot {
  static final Date TODAY = Date.of(LocalDate.EPOCH);

  static final int PARTS = 3 * PathSettings.USUAL_DEEP;

  private final Program rules;
  private final long generation;
  private final Map<String, List<List<Value>>> byRelation = new HashMap<>();

  WarmUpFacts(Program rules, Text supplier, long generation) {
    this.rules = rules;
    this.generation = generation;
    for (int i = 0; i < PARTS; i++) {
      Text part = Value.of("P" + i);
      add("part", part);
      add("bom", part, Value.of("P" + (i + 1)), supplier, Value.of(1));
      add("certificate", part, Value.of("AS9100"), TODAY, TODAY);
    }
  }

  private void add(String relation, Value... row) {
    byRelation.computeIfAbsent(relation, _ -> new ArrayList<>()).add(List.of(row));
  }

  @Override
  public Page read(Index index, Value[] key) {
    List<Value> cells = new ArrayList<>();
    for (List<Value> row : byRelation.getOrDefault(index.relation(), List.of())) {
      int matched = 0;
      while (matched < key.length && key[matched].equals(row.get(index.columns().get(matched)))) {
        matched++;
      }
      if (matched == key.length) {
        cells.addAll(row);
      }
    }
    return new Page(cells.toArray(Value.NONE), cells.size() / index.columns().size(), null);
  }

  @Override
  public long version() {
    return 1;
  }

  @Override
  public long epoch() {
    return 1;
  }

  @Override
  public Program program() {
    return rules;
  }

  @Override
  public Program currentProgram() {
    return rules;
  }

  @Override
  public boolean isUnchanged(int keyHash, long otherVersion) {
    return true;
  }

  @Override
  public long generation() {
    return generation;
  }
}
