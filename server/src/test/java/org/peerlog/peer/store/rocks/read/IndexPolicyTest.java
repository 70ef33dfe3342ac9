package org.peerlog.peer.store.rocks.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class IndexPolicyTest {
  private static final int SMALL = 1;
  private static final int LARGE = 2;
  private static final int OTHER = 3;
  private static final Map<Integer, Long> BYTES =
      Map.of(SMALL, 1L << 20, LARGE, 100L << 20, OTHER, 100L << 20);
  private static final HashIndexLayout FILE =
      new HashIndexLayout(0, 0, List.of(SMALL, LARGE), 101L << 20, 1, 1);

  private final IndexPolicy policy = new IndexPolicy();

  private void miss(int times, int... indexes) {
    for (int i = 0; i < times; i++) {
      for (int index : indexes) {
        policy.missed(index);
      }
    }
  }

  private Set<Integer> choose(boolean wornOut, HashIndexLayout... files) {
    return policy.choose(
        BYTES.keySet(), List.of(files), _ -> wornOut, index -> BYTES.getOrDefault(index, 0L));
  }

  @Test
  void indexesThatAreReadTogetherShareAFileWhateverTheirSizes() {
    miss(1000, SMALL, LARGE);
    miss(10, OTHER);
    assertThat(choose(false)).isEmpty();
    miss(15_000, SMALL, LARGE);
    assertThat(choose(false)).containsOnly(SMALL, LARGE);
  }

  @Test
  void anIndexThatIsSeldomReadDoesNotHoldUpABusyOne() {
    miss(1000, SMALL);
    miss(10, LARGE);
    assertThat(choose(false)).containsOnly(SMALL);
  }

  @Test
  void aFileIsBuiltAgainSoonOnlyIfItIsWornOutAndTheLastBuildWasNotInVain() {
    miss(30_000, LARGE);
    assertThat(choose(false, FILE)).isEmpty();
    assertThat(choose(true, FILE)).containsOnly(SMALL, LARGE);

    policy.tried(Set.of(SMALL, LARGE), true);
    miss(30_000, LARGE);
    assertThat(choose(true, FILE)).isEmpty();
    miss(400_000, LARGE);
    assertThat(choose(true, FILE)).containsOnly(SMALL, LARGE);
    assertThat(choose(false, FILE)).containsOnly(SMALL, LARGE);
  }
}
