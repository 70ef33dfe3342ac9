package org.peerlog.datalog.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.KeyedHash;

/** A relation and a binding pattern: what a subquery asks for, less the bindings. */
public record Goal(String relation, Adornment adornment, Evidence evidence) {
  private static final List<Evidence> EVIDENCE = List.of(Evidence.values());

  /** The wanted columns, and after them the proof if there is one. */
  public int answerWidth() {
    return adornment.wanted() + (evidence == Evidence.NONE ? 0 : 1);
  }

  public void writeTo(ByteWriter out) {
    out.putString(relation);
    adornment.writeTo(out);
    out.putByte(EVIDENCE.indexOf(evidence));
  }

  public static Goal readFrom(ByteReader in) {
    return new Goal(
        in.getName(), Adornment.readFrom(in), EVIDENCE.get(in.getInt(EVIDENCE.size() - 1)));
  }

  // Written out, since those that a record is given are slow until they have been compiled.
  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Goal that
            && relation.equals(that.relation)
            && adornment.equals(that.adornment)
            && evidence == that.evidence);
  }

  @Override
  public int hashCode() {
    return (int) KeyedHash.of(relation) + adornment.hashCode();
  }

  @Override
  public String toString() {
    return relation + "^" + adornment;
  }
}
