package org.peerlog.http.owner;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.peerlog.copy.Copy;
import org.peerlog.http.exchange.Json;
import org.peerlog.http.exchange.Refusal;
import org.peerlog.http.format.CsvRows;
import org.peerlog.store.Write;
import org.peerlog.value.Value;

/**
 * Saves one CSV upload, parsing the next chunk while the last few are on their way to both disks.
 *
 * <p>Invariant: the count that it reports, also with an error, is of a prefix of the file that is
 * durable on both copies. So a loader can resume after it.
 */
final class CsvLoad {
  private static final int CHUNKS_UNDER_WAY = 4;

  private final Copy copy;
  private final String relation;
  private final Deque<Chunk> underWay = new ArrayDeque<>();
  private long savedRows;
  private long version;

  private record Chunk(int rows, CompletableFuture<Long> version) {}

  CsvLoad(Copy copy, String relation) {
    this.copy = copy;
    this.relation = relation;
  }

  /** Blocks until the end of the upload. */
  ObjectNode run(CsvRows csv) {
    try {
      saveAll(csv);
      return Json.object().put("version", version).put("rows", savedRows);
    } catch (IOException e) {
      throw Refusal.invalid("the upload was cut short; send it again").with("rows", savedRows);
    } catch (RuntimeException e) {
      throw Refusal.of(e).with("rows", savedRows);
    }
  }

  private void saveAll(CsvRows csv) throws IOException {
    try {
      List<Value[]> rows = csv.nextChunk();
      do { // A file with no rows is still one write.
        var write = new Write.Facts(Map.of(), Map.of(relation, rows), OptionalLong.empty());
        underWay.add(new Chunk(rows.size(), copy.write(write)));
        settle(CHUNKS_UNDER_WAY - 1);
        rows = csv.nextChunk();
      } while (!rows.isEmpty());
    } finally {
      settle(0);
    }
  }

  /** A chunk that failed stays at the head, so that none after it is ever counted. */
  private void settle(int chunksLeft) {
    while (underWay.size() > chunksLeft) {
      version = underWay.getFirst().version().join();
      savedRows += underWay.removeFirst().rows();
    }
  }
}
