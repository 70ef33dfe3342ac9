package org.peerlog.peer.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.directory.LastWriter;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.SumScan;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.LoadLimits;
import org.peerlog.peer.store.load.Section;
import org.peerlog.peer.store.load.Staging;

/** The two copies swap their roles, on stores whose reading takes as long as the test likes. */
class KeyChangeTest {
  private static final Peer ACME = new Peer(1, Value.of("acme"), 0, 1);
  private static final Peer SWAPPED = new Peer(1, ACME.name(), 1, 0);

  private final Path folder;
  private final Rack rack = new Rack(ACME);
  private final AtomicInteger wholeReads = new AtomicInteger();
  private volatile boolean isReadingSlow;

  KeyChangeTest(@TempDir Path folder) {
    this.folder = folder;
    rack.standIn = this::slowed;
    rack.start(0, folder.resolve("n0"));
    rack.start(1, folder.resolve("n1"));
    rack.awaitPaired();
  }

  @AfterEach
  void stop() {
    rack.close();
  }

  @Test
  void noWriteWaitsForTheNewKeyAndEveryVersionPassesALaterRebuild() {
    var _ = rack.copy(0, ACME).write(Rack.RULES).join();
    var _ = rack.copy(0, ACME).write(Rack.add(0, 10_000)).join();
    isReadingSlow = true;
    wholeReads.set(0);
    rack.place(SWAPPED);
    rack.awaitPaired();

    var _ = primary().write(Rack.add(9_990, 10_010)).join();
    replaceInParts(5_000, 12_000);
    var _ = primary().write(new Write.Rules(".decl n(value: int, unit: int = 1).")).join();
    assertThat(wholeReads).hasValue(0);

    isReadingSlow = false;
    Rack.await(
        () -> {
          var _ = primary().write(Rack.add(0, 1)).join();
          return primary().status().lastWriter() == LastWriter.THIS_PRIMARY;
        });
    long version = primary().status().version();
    rack.stop(1);
    rack.start(1, folder.resolve("emptied"));
    Rack.await(() -> primary().status().paired() || primary().status().reason().contains("proof"));
    assertThat(primary().status().version()).isEqualTo(version);
  }

  private void replaceInParts(long from, long to) {
    Snapshot latest = ((Reading.Ready) primary().open(new Pin.Latest())).snapshot();
    var memory = new MemoryBudget(16 << 20).open(new Asker(1, "loader"));
    var tiny = new LoadLimits(1 << 20, 8, 10 << 10, 10 << 10);
    try (var staging = new Staging(latest.program(), folder, memory, tiny, () -> {})) {
      staging.begin(new Section("n", Section.Mode.REPLACE));
      LongStream.range(from, to).forEach(n -> staging.add(new Value[] {Value.of(n)}, n));
      Write.Difference write =
          staging.compareWith(latest, _ -> {}).toWrite(OptionalLong.empty(), _ -> {});
      assertThat(write.parts()).hasNext();
      var _ = primary().write(write).join();
    }
  }

  private Store slowed(Store store) {
    return (Store)
        Proxy.newProxyInstance(
            Store.class.getClassLoader(),
            new Class<?>[] {Store.class},
            (self, method, arguments) -> {
              wholeReads.addAndGet(method.getName().equals("sum") ? 1 : 0);
              Object result =
                  method.getName().equals("equals")
                      ? System.identityHashCode(self) == System.identityHashCode(arguments[0])
                      : method.invoke(store, arguments);
              return result instanceof SumScan scan ? new SlowScan(scan) : result;
            });
  }

  private final class SlowScan implements SumScan {
    private final SumScan real;

    SlowScan(SumScan real) {
      this.real = real;
    }

    @Override
    public boolean advance() {
      return isReadingSlow || real.advance();
    }

    @Override
    public OptionalLong finish() {
      wholeReads.incrementAndGet();
      return real.finish();
    }

    @Override
    public void close() {
      real.close();
    }
  }

  private Copy primary() {
    return rack.copy(1, SWAPPED);
  }
}
