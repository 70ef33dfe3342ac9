package org.peerlog.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The one mapper, which is costly to make and safe to share. */
final class Json {
  /** A proof nests two levels for each step of a supply chain; a node bounds only its bytes. */
  private static final int MAX_DEPTH = Integer.MAX_VALUE;

  static final ObjectMapper MAPPER =
      Values.configure(
              JsonMapper.builder(
                  JsonFactory.builder()
                      .streamReadConstraints(
                          Values.factory()
                              .streamReadConstraints()
                              .rebuild()
                              .maxNestingDepth(MAX_DEPTH)
                              .build())
                      .build()))
          .build();

  private Json() {}

  /** The mapper's first use costs as much as making it. */
  static void prepare() {
    try {
      var _ =
          MAPPER.readTree(
              MAPPER.writeValueAsBytes(new LinkedHashMap<>(Map.of("a", List.of(1L, "")))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
