package org.peerlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** {@link RoutesTest} checks that the document has the routes and the roles that the node has. */
class OpenApiTest {
  private final JsonNode paths;

  OpenApiTest() throws IOException {
    try (var document = Routes.class.getResourceAsStream("/openapi.json")) {
      paths = new ObjectMapper().readTree(document).required("paths");
    }
  }

  @Test
  void everyRouteThatNeedsARoleLists403() {
    assertThat(paths.findParents("x-role"))
        .filteredOn(operation -> !operation.path("x-role").asText().equals("any"))
        .isNotEmpty()
        .allMatch(operation -> operation.path("responses").has("403"));
  }

  @Test
  void explainTakesTheSameBodyAsQuery() {
    assertThat(bodyOf("/explain")).isEqualTo(bodyOf("/query"));
  }

  private JsonNode bodyOf(String route) {
    return paths
        .required("/v1/peers/{peer}" + route)
        .requiredAt("/post/requestBody/content/application~1json/schema");
  }
}
