package org.peerlog.server.http.format;

import java.util.Locale;
import java.util.stream.Collectors;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.proof.Proof;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/**
 * A proof as the API gives it. Written by hand because a long chain nests deeper than a JSON
 * library will go.
 */
public final class ProofJson implements Proof.Visitor {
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
    int before = json.length();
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
    int length = json.length() - before;
    Fuel.spend(length / 16, COPIES * length);
  }

  @Override
  public void leave() {
    json.append("]}");
    followsSibling = true;
  }
}
