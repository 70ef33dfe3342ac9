package org.peerlog.store.cache;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FactCacheTest {
  private final FactCache cache = new FactCache(1 << 20);
  private final FactCache.Region region = cache.newRegion();

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  private static String value(int number) {
    return "x".repeat(33) + (1_000_000 + number);
  }

  private @Nullable String find(String key) {
    Cached hit = region.find(bytes(key));
    return hit == null ? null : new String(hit.array(), hit.offset(), 40, UTF_8);
  }

  @Test
  void aReadThatAWriteOvertookIsNotKept() {
    long ticket = region.ticket();
    region.invalidate(bytes("k"), 1);
    region.put(bytes("k"), bytes(value(1)), ticket);
    assertThat(find("k")).isNull();
  }

  @Test
  void anInvalidationForgetsItsKeyAlone() {
    region.put(bytes("k"), bytes(value(1)), region.ticket());
    region.put(bytes("kk"), bytes(value(2)), region.ticket());
    region.invalidate(bytes("kk"), 1);
    assertThat(find("k")).isNull();
    assertThat(find("kk")).isEqualTo(value(2));
    assertThat(cache.newRegion().find(bytes("kk"))).isNull();
  }

  @Test
  void aFullCacheKeepsTheNewestWithinItsBudgetAndNeverMixesThemUp() {
    int count = 200_000;
    for (int i = 0; i < count; i++) {
      region.put(bytes("key" + i), bytes(value(i)), region.ticket());
    }
    int[] kept = IntStream.range(0, count).filter(i -> find("key" + i) != null).toArray();
    assertThat(IntStream.of(kept)).allMatch(i -> value(i).equals(find("key" + i)));
    assertThat(kept.length).isBetween(10_000, (1 << 20) / 50);
    assertThat(kept[0]).isGreaterThan(count - 30_000);
    assertThat(cache.freeBytes()).isZero();
  }

  @Test
  void aFilterHasEveryKeyAddedAndFewOthers() {
    var filter = KeyFilter.create(10_000);
    IntStream.range(10_000, 20_000).forEach(i -> KeyFilter.add(filter, bytes(i + "!"), 5));
    assertThat(IntStream.range(10_000, 20_000))
        .allMatch(i -> KeyFilter.mayContain(filter, bytes("" + i)));
    assertThat(
            IntStream.range(20_000, 30_000)
                .filter(i -> KeyFilter.mayContain(filter, bytes("" + i))))
        .hasSizeLessThan(200);
  }
}
