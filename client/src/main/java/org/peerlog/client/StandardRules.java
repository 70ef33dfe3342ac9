package org.peerlog.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;

/** The program that a member starts with; docs/standard-rules.md describes it. */
public final class StandardRules {
  /** The stored relations that it declares. */
  public static final Set<String> RELATIONS =
      Set.of(
          "part",
          "bom",
          "bom_unit",
          "bill_unit",
          "bom_divisor",
          "coming_line",
          "raw",
          "certificate",
          "revoked",
          "outside",
          "product",
          "standard",
          "site_certificate",
          "waiver",
          "sharer",
          "imported",
          "former_revocation",
          "former_certificate",
          "former_number",
          "left_out_certificate",
          "stray_assembly",
          "lot_input",
          "lot_spelling",
          "shipment",
          "notice",
          "declaration",
          "restricted");

  private StandardRules() {}

  /** Its text, for {@link PeerClient#installRules}. */
  public static String text() {
    return read("standard.dl");
  }

  /** The text of each release that a peer may still be running, newest first. */
  public static List<String> releases() {
    return List.of(
        text(),
        read("standard-0.4.0.dl"),
        read("standard-0.3.0.dl"),
        read("standard-0.3.0-early.dl"),
        read("standard-0.2.0-units.dl"),
        read("standard-0.2.0.dl"),
        read("standard-0.1.0.dl"));
  }

  private static String read(String name) {
    try (InputStream in = requireNonNull(StandardRules.class.getResourceAsStream(name))) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
