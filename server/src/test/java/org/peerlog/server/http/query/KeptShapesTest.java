package org.peerlog.server.http.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.plan.compiler.Planner;
import org.peerlog.datalog.value.Value;
import org.peerlog.server.http.format.QueryRequest;
import org.peerlog.supply.form.Form;

class KeptShapesTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Directory NOBODY = new Directory(1, List.of(), List.of());

  private final Program rules = Program.parse(StandardRules.text());
  private final KeptShapes shapes = KeptShapes.of(rules);

  @Test
  void auditsOfDifferentPartsShareOnePlanner() throws IOException {
    Query first = kept(Map.of("query", "?- source@a(\"K-1\", P, M), status@M(P, S)."));
    Query second =
        kept(
            Map.of(
                "query",
                "?- source@a($p, P, M), status@M(P, S).",
                "parameters",
                Map.of("p", "K-2")));
    assertThat(second).isSameAs(first);
    Planner planner = Planner.of(rules);
    assertThat(planner.forQuery(first.about(Value.of("K-1")), rules, _ -> true))
        .isSameAs(planner.forQuery(first.about(Value.of("K-2")), rules, _ -> true));
  }

  @Test
  void allTheFormsThatAuditorsRepeatAreKeptTogether() throws IOException {
    List<Query> first = formsAbout("K-1");
    assertThat(formsAbout("K-2"))
        .zipSatisfy(first, (one, other) -> assertThat(one).isSameAs(other));
  }

  @Test
  void aFormIsTakenOverOnlyForAnotherSubjectUnderTheSameDirectory() throws IOException {
    Form first = expiring("K-1");
    Map<String, Value> values = Map.of("part", Value.of("K-2"), "days", Value.of(90));

    Form second = requireNonNull(first.withSubjectOf(values, NOBODY));

    assertThat(second.subject()).isEqualTo(Value.of("K-2"));
    assertThat(second.queryFor(rules)).isEqualTo(expiring("K-2").queryFor(rules));
    assertThat(first.withSubjectOf(Map.of("part", Value.of("K-2"), "days", Value.of(9)), NOBODY))
        .isNull();
    assertThat(first.withSubjectOf(Map.of("part", Value.of("K-2")), NOBODY)).isNull();
    assertThat(first.withSubjectOf(values, new Directory(2, List.of(), List.of()))).isNull();
  }

  private static Form expiring(String part) throws IOException {
    return requireNonNull(
        request(Map.of("form", "expiring", "parameters", Map.of("part", part, "days", 90))).form());
  }

  private List<Query> formsAbout(String part) throws IOException {
    return List.of(
        kept(Map.of("form", "upstream", "parameters", Map.of("part", part))),
        kept(Map.of("form", "quantities", "parameters", Map.of("part", part))),
        kept(Map.of("form", "expiring", "parameters", Map.of("part", part, "days", 90))),
        kept(Map.of("form", "portfolio")));
  }

  @Test
  void manyShapesTakeBoundedMemoryAndTheOneInUseStays() throws IOException {
    Map<String, Object> usual = Map.of("query", "?- source(\"K\", P, M).");
    Query first = kept(usual);
    for (int i = 0; i < 1000; i++) {
      var _ = kept(Map.of("query", "?- source(\"K\", P, M" + i + ")."));
      assertThat(kept(usual)).isSameAs(first);
    }
    assertThat(rules.bytesNow() - rules.bytes()).isLessThanOrEqualTo(Program.SHAPE_BYTES);
  }

  @Test
  void peersWithTheSameRulesShareAShapeUnlessAnExportNamesOneOfThem() {
    KeptShapes shared = KeptShapes.of(Program.parse("p(1). .export p to self, c."));
    var shape = new QueryShape("?- p($_subject).", Map.of(), false);
    assertThat(shared.keyOf(shape, Value.of("a"), false))
        .isEqualTo(shared.keyOf(shape, Value.of("b"), false))
        .isNotEqualTo(shared.keyOf(shape, Value.of("c"), false))
        .isNotEqualTo(shared.keyOf(shape, Value.of("a"), true));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "?- source(\"a\\\"b\", P, M).",
        "?- source(\"K\", $_subject, M).",
        "% ?- source(\"K\", P, M).\n?- part(P).",
        "?- source($missing, P, M)."
      })
  void aTextWhoseSubjectIsNotPlainHasNoShape(String text) throws IOException {
    assertThat(QueryShape.of(request(Map.of("query", text)), rules)).isNull();
  }

  private Query kept(Map<String, Object> body) throws IOException {
    QueryShape shape = requireNonNull(QueryShape.of(request(body), rules)).shape();
    return requireNonNull(shapes.findOrMake(shapes.keyOf(shape, Value.of("a"), false)));
  }

  private static QueryRequest request(Map<String, Object> body) throws IOException {
    try (var in = Form.class.getResourceAsStream("/standard/saved-queries.json")) {
      JsonNode saved = JSON.readTree(in);
      return QueryRequest.read(
          JSON.writeValueAsString(body).getBytes(UTF_8),
          (name, values) -> Form.of(saved, name, values, NOBODY));
    }
  }
}
