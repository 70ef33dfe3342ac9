package org.peerlog.http.format;

import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import org.peerlog.memory.Fuel;
import org.peerlog.proof.Proof;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

/**
 * A proof as the API gives it. Written by hand because a long chain nests deeper than a JSON
 * library will go.
 */
public final class ProofJson implements Proof.Visitor {
  private static final long STEP_CHARACTERS = 64;
  private static final long NUMBER_CHARACTERS = 40;
  private static final long ESCAPE_CHARACTERS = 6;

  /** The builder doubles, and is then copied to a string and to bytes. */
  private static final long COPIES = 5;

  private final StringBuilder json = new StringBuilder("{\"proof\":");
  private boolean followsSibling;

  private ProofJson() {}

  public static String of(Text proof) {
    var writer = new ProofJson();
    Proof.visit(proof, writer);
    return writer.json.append("}\n").toString();
  }

  @Override
  public void enter(Proof.Claim claim) {
    long length =
        STEP_CHARACTERS + ESCAPE_CHARACTERS * claim.relation().length() + length(claim.peer());
    for (Optional<Value> argument : claim.arguments()) {
      length += argument.map(ProofJson::length).orElse(NUMBER_CHARACTERS);
    }
    Fuel.spend(length / 16, COPIES * length);
    json.append(followsSibling ? "," : "").append("{\"peer\":").append(JsonValues.of(claim.peer()));
    if (claim.by() != Proof.By.WITHHELD && claim.by() != Proof.By.QUERY) {
      json.append(",\"relation\":").append(JsonValues.of(Value.of(claim.relation())));
      json.append(
          claim.arguments().stream()
              .map(argument -> argument.map(JsonValues::of).orElse("null"))
              .collect(Collectors.joining(",", ",\"args\":[", "]")));
    }
    json.append(",\"by\":\"")
        .append(claim.by().name().toLowerCase(Locale.ROOT))
        .append("\",\"from\":[");
    followsSibling = false;
  }

  @Override
  public void leave() {
    json.append("]}");
    followsSibling = true;
  }

  private static long length(Value value) {
    return value instanceof Text text
        ? JsonValues.quotedLength(text) + "\"\",".length()
        : NUMBER_CHARACTERS;
  }
}
