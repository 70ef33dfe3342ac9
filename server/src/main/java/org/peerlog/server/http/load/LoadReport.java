package org.peerlog.server.http.load;

import static org.peerlog.supply.rules.StandardRelease.UNITS;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.util.List;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Comparison;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.server.http.exchange.Json;
import org.peerlog.server.http.format.JsonValues;
import org.peerlog.supply.gate.LoadRequest;

/** The counts of a load's reply, with a sample of the rows that change. */
final class LoadReport {
  private static final int SAMPLE_ROWS = 10;

  /** For all of a reply's samples together. */
  private static final int SAMPLE_BYTES = 128 << 10;

  private static final int VALUE_BYTES = 24;

  private final LoadRequest request;
  private final ObjectNode json = Json.object();
  private long sampleBytes;

  private LoadReport(LoadRequest request) {
    this.request = request;
  }

  /**
   * @param names the relations that the client sent
   */
  static ObjectNode of(LoadRequest request, Comparison staged, List<String> names) {
    return new LoadReport(request).describe(staged, names);
  }

  private ObjectNode describe(Comparison staged, List<String> names) {
    json.put("version", staged.before().version()).put("rows", 0).put("added", 0).put("removed", 0);
    ObjectNode relations = json.putObject("relations");
    for (String name : names) {
      Comparison.Counts counts = staged.counts(name);
      ObjectNode relation = relations.putObject(name);
      count(relation, "rows", counts.rows());
      count(relation, "added", counts.added());
      count(relation, "removed", counts.removed());
      if (counts.isWhole()) {
        counts.stored().ifPresent(stored -> relation.put("stored", stored));
      }
      putSamples(relation, staged, name);
    }
    if (!names.contains(UNITS) && staged.removed(UNITS).next()) {
      // They go with their lines, which the totals have counted already.
      ObjectNode units = relations.putObject(UNITS).put("rows", 0);
      units
          .put("added", staged.counts(UNITS).added())
          .put("removed", staged.counts(UNITS).removed());
      putSamples(units, staged, UNITS);
    }
    return json;
  }

  private void putSamples(ObjectNode relation, Comparison staged, String name) {
    sample(relation.putArray("sample_added"), staged.added(name));
    sample(
        relation.putArray("sample_removed"),
        request.maySeeStoredValues() ? staged.removed(name) : RowCursor.empty());
  }

  private void count(ObjectNode relation, String field, long count) {
    relation.put(field, count);
    json.put(field, json.path(field).asLong() + count);
  }

  private void sample(ArrayNode sample, RowCursor rows) {
    while (sample.size() < SAMPLE_ROWS && sampleBytes < SAMPLE_BYTES && rows.next()) {
      if (!request.maySeeStoredValues()
          && !(rows.origin() instanceof Origin sent && sent.line() > 0)) {
        continue; // A merge has made it of stored rows.
      }
      Value[] row = rows.row();
      sampleBytes += (long) VALUE_BYTES * row.length + SizeLimits.textBytes(row, row.length);
      ArrayNode cells = sample.addArray();
      for (Value value : row) {
        cells.addRawValue(new RawValue(JsonValues.of(value)));
      }
    }
  }
}
