package org.peerlog.cli.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.peerlog.client.Proof;

class ProofTreeTest {
  @Test
  void eachKindOfStepIsDrawnUnderTheStepThatItSupports() {
    var fact = new Proof("smelt", "part", List.of("AL\n7075"), "fact", List.of());
    var absence = new Proof("smelt", "certificate", List.of(7L, Proof.ANY), "absence", List.of());
    var rule = new Proof("smelt", "status", List.of("x"), "rule", List.of(fact, absence));
    var withheld = new Proof("acme", "", List.of(), "withheld", List.of());
    var text = new StringWriter();

    ProofTree.print(
        new PrintWriter(text), new Proof("acme", "", List.of(), "query", List.of(rule, withheld)));

    assertThat(text.toString().lines())
        .containsExactly(
            "├─ status@smelt(\"x\")",
            "│  ├─ part@smelt(\"AL\\n7075\")  [fact]",
            "│  └─ not certificate@smelt(7, _)",
            "└─ [private to acme]");
  }
}
