package org.peerlog.server.http.owner;

import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.peerlog.peer.copy.Backup;
import org.peerlog.peer.process.OwnThread;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.exchange.Exchange;
import org.peerlog.server.http.exchange.Refusal;

/** Streams a copy's backup to its owner, no faster than the owner reads it. */
public final class BackupRoute {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final long CHUNKED = -1;

  /** The backup under way may be one that this very client gave up while the node was paused. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private static final long RETRY_MILLIS = 50;

  /** By peer id. A backup keeps old files on the disk, so a peer gets one at a time. */
  private final Set<Integer> underWay = ConcurrentHashMap.newKeySet();

  public Future<?> backUp(Call call) {
    Exchange exchange = call.exchange();
    if (exchange.request().method().equals(HttpMethod.HEAD)) {
      return exchange.reply("application/zip", Buffer.buffer());
    }
    int peer = call.peer().id();
    if (!underWay.add(peer)) {
      if (exchange.sinceArrival().compareTo(PATIENCE) < 0) {
        return exchange.loop().owner().timer(RETRY_MILLIS).compose(_ -> backUp(call));
      }
      throw Refusal.unavailable(
          "this copy is already being backed up; try again when that is done");
    }
    exchange.onInterrupt(_ -> exchange.client().drop());
    Callable<Exchange> send =
        () -> {
          try (Backup backup = call.copy().backUp()) {
            // HTTP/1.0 has no chunks, so only a length can show that a download was cut short.
            long length =
                exchange.request().version() == HttpVersion.HTTP_1_0 ? backup.length() : CHUNKED;
            backup.writeTo(new BufferedOutputStream(new Download(exchange, length), CHUNK_BYTES));
          } catch (IOException e) {
            throw Refusal.unavailable("the backup broke off: " + e.getMessage());
          } finally {
            underWay.remove(peer);
          }
          return exchange;
        };
    return exchange
        .inBackground(() -> OwnThread.call("backup", send))
        .compose(_ -> exchange.sent(exchange.response().end()));
  }

  /** Blocks until each chunk has left. A client that stops reading is dropped, which ends it. */
  private static final class Download extends OutputStream {
    private final Exchange exchange;
    private final long totalBytes;

    Download(Exchange exchange, long totalBytes) {
      this.totalBytes = totalBytes;
      this.exchange = exchange;
    }

    @Override
    public void write(int oneByte) throws IOException {
      write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      Buffer chunk = Buffer.buffer(length).appendBytes(bytes, offset, length);
      try {
        CompletableFuture.supplyAsync(
                () -> send(chunk), task -> exchange.loop().runOnContext(_ -> task.run()))
            .thenCompose(Future::toCompletionStage)
            .get();
      } catch (ExecutionException e) {
        throw new IOException("the client has gone", e);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("the node is stopping");
      }
    }

    private Future<Void> send(Buffer chunk) {
      if (!exchange.response().headWritten()) {
        exchange.response().putHeader(HttpHeaders.CONTENT_TYPE, "application/zip");
        if (totalBytes == CHUNKED) {
          exchange.response().setChunked(true);
        } else {
          exchange.response().putHeader(HttpHeaders.CONTENT_LENGTH, Long.toString(totalBytes));
        }
      }
      exchange.client().awaitProgress();
      return exchange.response().write(chunk);
    }
  }
}
