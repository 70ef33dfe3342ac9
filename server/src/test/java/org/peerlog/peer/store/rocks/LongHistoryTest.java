package org.peerlog.peer.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.store.rocks.Fixtures.add;
import static org.peerlog.peer.store.rocks.Fixtures.at;
import static org.peerlog.peer.store.rocks.Fixtures.install;
import static org.peerlog.peer.store.rocks.Fixtures.read;
import static org.peerlog.peer.store.rocks.Fixtures.remove;
import static org.peerlog.peer.store.rocks.Fixtures.row;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.Value;

/** A page is one step of a worker, so its cost must not grow with the history of its facts. */
class LongHistoryTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final RocksStores stores = new RocksStores(Fixtures.SMALL);
  private final List<Entry> unsaved = new ArrayList<>();
  private Store store;

  @BeforeEach
  void open(@TempDir Path folder) {
    store = stores.open(folder);
    install(store, ".decl f(a: text, b: text, c: text, d: text).");
  }

  @AfterEach
  void close() {
    stores.close();
  }

  @Test
  void aFactThatOftenCameAndWentIsReadWithoutItsHistory() {
    toggle(row("a", "", "", ""), 100_000);

    for (long version : new long[] {100_000, 100_001, 50_000, 50_001, 2, 3}) {
      assertThat(bytesToRead(version)).as("at %d", version).isLessThan(1 << 20);
    }
  }

  @Test
  void aWideFactIsNotHeldOnceForEachRecentVersion() {
    String text = "x".repeat(8000);
    Value[] wide = row(text, text, text, text);
    write(add("f", wide));
    for (int i = 0; i < 256; i++) {
      List<Value[]> rows = List.<Value[]>of(wide);
      write(new Write.Facts(Map.of("f", rows), Map.of("f", rows), OptionalLong.empty()));
    }
    save();

    assertThat(bytesToRead(store.lastVersion())).isLessThan(8 << 20);
  }

  /** Facts are added and removed whether they hold or not, so many events change nothing. */
  @Test
  void everyVersionHasItsOwnFacts() {
    var random = new SplittableRandom(1);
    List<Value[]> facts = new ArrayList<>();
    for (int width : new int[] {0, 300, 300, 3000, 8000}) {
      String text = "x".repeat(width);
      facts.add(row(facts.size() % 2 == 0 ? "a" : "b", "n" + facts.size(), text, text));
    }
    List<Set<List<Value>>> states = new ArrayList<>(List.of(Set.of(), Set.of()));
    for (int step = 0; step < 3000; step++) {
      Value[] fact = facts.get(random.nextInt(facts.size()));
      Set<List<Value>> state = new HashSet<>(states.getLast());
      if (random.nextBoolean()) {
        write(add("f", fact));
        state.add(List.of(fact));
      } else {
        write(remove("f", fact));
        state.remove(List.of(fact));
      }
      states.add(state);
      if (step % 10 == 0) {
        save();
        for (int back : new int[] {0, 100, states.size() - 2}) {
          int version = Math.max(1, states.size() - 1 - random.nextInt(back + 1));
          assertThat(read(at(store, version), "f"))
              .containsExactlyInAnyOrderElementsOf(states.get(version));
          assertThat(read(at(store, version), "f", "a"))
              .containsExactlyInAnyOrderElementsOf(
                  states.get(version).stream()
                      .filter(each -> each.getFirst().equals(Value.of("a")))
                      .toList());
        }
      }
    }
  }

  /** The fact holds at the even versions. */
  private void toggle(Value[] fact, int times) {
    for (int i = 0; i < times; i++) {
      write(i % 2 == 0 ? add("f", fact) : remove("f", fact));
    }
    save();
    assertThat(read(at(store, 1), "f")).isEmpty();
  }

  /** All that the reading allocates, which also counts the events that it passes. */
  private long bytesToRead(long version) {
    long before = THREADS.getCurrentThreadAllocatedBytes();
    int rows = read(at(store, version), "f").size();
    long bytes = THREADS.getCurrentThreadAllocatedBytes() - before;
    assertThat(rows).isEqualTo(version % 2 == 0 ? 1 : 0);
    return bytes;
  }

  private void write(Write write) {
    unsaved.add(store.prepare(write, 1));
    if (unsaved.size() == 100) {
      save();
    }
  }

  private void save() {
    if (!unsaved.isEmpty()) {
      store.append(List.copyOf(unsaved));
      unsaved.clear();
    }
  }
}
