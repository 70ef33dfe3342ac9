package org.peerlog.cli.monitor;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.peerlog.cli.output.Screen;

/** Where digests go. */
public interface Delivery {
  Delivery STANDARD_OUTPUT =
      (digest, _) -> {
        Screen.OUT.print(digest.path("text").asText());
        if (Screen.OUT.checkError()) {
          throw new IOException("standard output could not be written");
        }
      };

  /**
   * @param digest only its {@code id}, {@code subject} and {@code text}, since its lists may be
   *     long
   * @param file holds all of it
   * @throws IOException unless it is known to have arrived
   */
  void send(JsonNode digest, Path file) throws IOException, InterruptedException;
}
