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
    return find(region, key);
  }

  private static @Nullable String find(FactCache.Region region, String key) {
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
  void rewritingTheSameKeysTakesNoMoreMemoryAndLosesNoOthers() {
    var roomy = new FactCache(512 << 20);
    FactCache.Region keys = roomy.newRegion();
    for (int i = 0; i < 20_000; i++) {
      keys.put(bytes("steady" + i), bytes(value(i)), keys.ticket());
    }
    long before = roomy.heldBytes();
    for (int i = 0; i < 1_000_000; i++) {
      byte[] key = bytes("busy" + i % 1000);
      keys.invalidate(key, key.length);
      keys.put(key, bytes(value(i)), keys.ticket());
    }
    assertThat(roomy.heldBytes()).isLessThanOrEqualTo(2 * before);
    assertThat(IntStream.range(0, 20_000).filter(i -> value(i).equals(find(keys, "steady" + i))))
        .hasSizeGreaterThan(19_000);
    assertThat(find(keys, "busy999")).isEqualTo(value(999_999));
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
    assertThat(cache.heldBytes()).isLessThan(1 << 20);
  }
}
