package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.engine.kept.KeptFiles;
import org.peerlog.datalog.engine.kept.KeptStore;
import org.peerlog.datalog.engine.kept.MemoryFiles;

/** Peer b's assemblies have many parts of c's, which a later night meets in another order. */
class KeptOrderTest {
  private static final int ASSEMBLIES = 128;
  private static final int PARTS = 16_384;
  private static final String RULES =
      """
      .export source, status. .mode status(+, ?).
      bom(none, none, none).
      source(P, C, S) :- bom(P, C, S).
      source(P, X, M) :- bom(P, C, S), source@S(C, X, M).
      status(_P, good).
      """;

  private final MemoryFiles files = new MemoryFiles();
  private final KeptStore store =
      new KeptStore(new KeptStore.Settings(1 << 22, 1 << 21, 1, Map.of()), counted());
  private final Peers peers =
      new Peers(
              RULES + bills(ASSEMBLIES, _ -> -1, "b"),
              RULES + bills(PARTS, part -> part / (PARTS / ASSEMBLIES), "c"),
              RULES)
          .keeping(store);
  private int reads;

  @Test
  void aLaterNightFindsManyRecordsWithEachRead() {
    peers.deadline = Duration.ofHours(1);
    Peers.Answer first = night();
    peers.changeStory('b', RULES + bills(PARTS, part -> part % ASSEMBLIES, "c"));
    reads = 0;

    Peers.Answer later = night();

    assertThat(later.rows()).hasSize(ASSEMBLIES + PARTS);
    assertThat(later.rows().stream().sorted().toList())
        .isEqualTo(first.rows().stream().sorted().toList());
    assertThat(later.verdict().stats().confirmed()).isGreaterThanOrEqualTo(PARTS);
    assertThat((long) reads).isLessThan(PARTS / 8);
  }

  private Peers.Answer night() {
    Peers.Answer answer = peers.start("?- source(-1, P, M), status@M(P, S).", false, false);
    while (!answer.isOver()) {
      peers.step();
      store.maintain();
    }
    assertThat(answer.missing()).isEmpty();
    return answer;
  }

  private static String bills(int parts, IntUnaryOperator assemblyOf, String maker) {
    return IntStream.range(0, parts)
        .mapToObj(part -> "bom(%d, %d, %s).".formatted(assemblyOf.applyAsInt(part), part, maker))
        .collect(Collectors.joining("\n"));
  }

  private KeptFiles counted() {
    return (KeptFiles)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {KeptFiles.class},
            (_, method, arguments) -> {
              reads += method.getName().equals("read") ? 1 : 0;
              return method.invoke(files, arguments);
            });
  }
}
