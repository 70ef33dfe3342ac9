package org.peerlog.http.owner;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.peerlog.http.exchange.BodyStream;
import org.peerlog.http.exchange.Call;
import org.peerlog.http.exchange.FairSemaphore;
import org.peerlog.http.exchange.Json;
import org.peerlog.http.exchange.Refusal;
import org.peerlog.http.format.CsvRows;
import org.peerlog.language.ast.Declaration;
import org.peerlog.memory.Fuel;
import org.peerlog.memory.MemoryAccount;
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

  /** An upload that has waited this long for its client, in all, no longer keeps others waiting. */
  private static final long MOST_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  private final Call call;
  private final MemoryAccount memory;
  private final String relation;
  private final Declaration declaration;
  private final FairSemaphore.Permit permit;
  private final CsvRows csv;
  private final Deque<Chunk> underWay = new ArrayDeque<>();
  private long waitedNanos;

  /** What the chunk that is being read has reserved. */
  private long chunkBytes;

  /** Reserved for saving a chunk. One is saved at a time, so this is for the largest so far. */
  private long savingBytes;

  private long savedRows;
  private long version;

  private record Chunk(int rows, long bytes, CompletableFuture<Long> version) {}

  /** Make it on the event loop. */
  CsvLoad(Call call, String relation, Declaration declaration, FairSemaphore.Permit permit) {
    this.call = call;
    this.memory = call.exchange().memory();
    this.relation = relation;
    this.declaration = declaration;
    this.permit = permit;
    this.csv =
        new CsvRows(
            new BodyStream(call.exchange(), this::waited),
            declaration.columns(),
            declaration.indexes().size());
  }

  /** Blocks until the end of the upload. */
  ObjectNode run() throws InterruptedException {
    try (permit) {
      var _ = permit.acquire(Long.MAX_VALUE);
      saveAll();
      return Json.object().put("version", version).put("rows", savedRows);
    } catch (UncheckedIOException _) {
      throw Refusal.invalid("the upload was cut short; send it again").with("rows", savedRows);
    } catch (RuntimeException e) {
      throw Refusal.of(e).with("rows", savedRows);
    }
  }

  private void saveAll() {
    try {
      List<Value[]> rows = nextChunk();
      do { // A file with no rows is still one write.
        var write =
            new Write.Facts(
                Map.of(),
                Map.of(relation, rows),
                OptionalLong.empty(),
                Map.of(relation, declaration));
        long needed = Math.max(savingBytes, write.bytesToSave(call.latest().program()));
        memory.resize(savingBytes, needed);
        savingBytes = needed;
        underWay.add(new Chunk(rows.size(), chunkBytes, call.copy().write(write)));
        settle(memory.isMemoryShort() ? 0 : CHUNKS_UNDER_WAY - 1);
        rows = nextChunk();
      } while (!rows.isEmpty());
    } finally {
      settle(0);
    }
  }

  private List<Value[]> nextChunk() {
    chunkBytes = 0;
    Fuel.Payer payer =
        (_, bytes) -> {
          memory.reserve(bytes);
          chunkBytes += bytes;
        };
    return Fuel.paidBy(
        payer,
        () -> {
          try {
            return csv.nextChunk();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private void waited(long nanos) {
    waitedNanos += nanos;
    if (waitedNanos > MOST_WAIT_NANOS) {
      permit.close();
    }
  }

  /** A chunk that failed stays at the head, so that none after it is ever counted. */
  private void settle(int chunksLeft) {
    while (underWay.size() > chunksLeft) {
      version = underWay.getFirst().version().join();
      savedRows += underWay.getFirst().rows();
      memory.release(underWay.removeFirst().bytes());
    }
  }
}
