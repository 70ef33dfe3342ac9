package org.peerlog.peer.replication;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Invariants;

/** In memory, and so as lasting as a node's folder. */
public final class SimulatedLedger implements CodeLedger {
  private final Deque<Code> codes = new ArrayDeque<>();

  @Override
  public @Nullable Code last() {
    return codes.peekLast();
  }

  @Override
  public void add(Code code) {
    Invariants.check(
        codes.isEmpty() || codes.getLast().place().version() < code.place().version(),
        "%s follows %s",
        code,
        codes);
    codes.add(code);
  }

  @Override
  public void removeLastWhile(Predicate<Code> isToGo) {
    while (!codes.isEmpty() && isToGo.test(codes.getLast())) {
      codes.removeLast();
    }
  }

  @Override
  public void removeBefore(long version) {
    codes.removeIf(code -> code.place().version() < version);
  }

  @Override
  public void forEach(Consumer<Code> visitor) {
    codes.forEach(visitor);
  }
}
