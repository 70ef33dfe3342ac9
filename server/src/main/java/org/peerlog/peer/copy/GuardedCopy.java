package org.peerlog.peer.copy;

import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Write;
import org.peerlog.peer.replication.Status;

/** A copy as one request sees it: every change goes through that request's guard. */
public record GuardedCopy(Copy copy, Guard guard) implements Copy {
  public interface Guard {
    /** Makes the change, unless the request has lost its right to. */
    CompletableFuture<Long> submit(Supplier<CompletableFuture<Long>> change);
  }

  @Override
  public CompletableFuture<Long> write(Write write) {
    return guard.submit(() -> copy.write(write));
  }

  @Override
  public CompletableFuture<Long> write(Write write, Executor helper) {
    return guard.submit(() -> copy.write(write, helper));
  }

  @Override
  public CompletableFuture<Long> acknowledgedVersion() {
    return copy.acknowledgedVersion();
  }

  @Override
  public CompletableFuture<Long> forget(long before) {
    return guard.submit(() -> copy.forget(before));
  }

  @Override
  public WriteHold holdWrites(Set<String> relations) throws InterruptedException {
    WriteHold hold = copy.holdWrites(relations);
    return new WriteHold() {
      @Override
      public CompletableFuture<Long> write(Write write) {
        return guard.submit(() -> hold.write(write));
      }

      @Override
      public void close() {
        hold.close();
      }
    };
  }

  @Override
  public Peer peer() {
    return copy.peer();
  }

  @Override
  public Status status() {
    return copy.status();
  }

  @Override
  public boolean isSkippable() {
    return copy.isSkippable();
  }

  @Override
  public CompletableFuture<Boolean> confirmLatest() {
    return copy.confirmLatest();
  }

  @Override
  public Reading open(Pin pin) {
    return copy.open(pin);
  }

  @Override
  public Reading openWatched(Pin pin) {
    return copy.openWatched(pin);
  }

  @Override
  public boolean isStuck() {
    return copy.isStuck();
  }

  @Override
  public CompletableFuture<Boolean> formersHaveStopped() {
    return copy.formersHaveStopped();
  }

  @Override
  public void expectLoad() {
    copy.expectLoad();
  }

  @Override
  public Path scratchFolder() {
    return copy.scratchFolder();
  }

  @Override
  public Map<String, Long> relationSizes() {
    return copy.relationSizes();
  }

  @Override
  public Backup backUp() {
    return copy.backUp();
  }
}
