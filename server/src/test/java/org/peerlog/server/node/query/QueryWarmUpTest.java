package org.peerlog.server.node.query;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueryWarmUpTest {
  @Test
  void everyRehearsedQueryWalksTheWholeChainUnderTheStandardRules() {
    assertThat(QueryWarmUp.run())
        .hasSize(5)
        .allSatisfy(
            verdict -> {
              assertThat(verdict.missing()).isEmpty();
              assertThat(verdict.versions()).containsOnlyKeys("a", "b");
              assertThat(verdict.stats().factsRead()).isGreaterThanOrEqualTo(WarmUpFacts.PARTS);
            });
  }
}
