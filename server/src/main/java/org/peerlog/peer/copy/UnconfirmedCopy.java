package org.peerlog.peer.copy;

import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Write;
import org.peerlog.peer.replication.CopyState;
import org.peerlog.peer.replication.Status;
import org.peerlog.peer.replication.UnavailableException;

/** A copy as one request sees it after {@link Copy#confirmLatest} has failed: it is not serving. */
public record UnconfirmedCopy(Copy copy) implements Copy {
  private static final String REASON =
      "writes may have gone on without this replica, and neither the primary nor the other replica"
          + " confirms that it has them all";

  @Override
  public Peer peer() {
    return copy.peer();
  }

  @Override
  public Status status() {
    Status real = copy.status();
    if (!real.serving()) {
      return real;
    }
    CopyState state =
        real.partner() == null ? CopyState.WAITING_FOR_PARTNER : CopyState.CATCHING_UP;
    String reason = real.reason().isEmpty() ? REASON : REASON + "; " + real.reason();
    return new Status(real.role(), state, 0, real.storedVersion(), false, real.others(), reason);
  }

  @Override
  public Reading open(Pin pin) {
    return new Reading.Unavailable();
  }

  @Override
  public Map<String, Long> relationSizes() {
    return Map.of();
  }

  @Override
  public CompletableFuture<Long> write(Write write) {
    return CompletableFuture.failedFuture(new UnavailableException(REASON));
  }

  @Override
  public CompletableFuture<Long> forget(long before) {
    return CompletableFuture.failedFuture(new UnavailableException(REASON));
  }

  @Override
  public WriteHold holdWrites(Set<String> relations) {
    throw new UnavailableException(REASON);
  }

  @Override
  public Path scratchFolder() {
    throw new UnavailableException(REASON);
  }

  @Override
  public Backup backUp() {
    throw new UnavailableException(REASON);
  }
}
