package org.peerlog.datalog.store.entry;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Type;
import org.peerlog.datalog.value.Value;

/**
 * The facts that one change adds to a relation, or removes from it. They stay as bytes all the way
 * to the disk: a bulk load builds no values.
 */
public final class FactRows {
  private final String relation;
  private final boolean added;
  private final int count;
  private final byte[] array;
  private final int from;
  private final int to;

  private FactRows(String relation, boolean added, int count, byte[] array, int from, int to) {
    this.relation = relation;
    this.added = added;
    this.count = count;
    this.array = array;
    this.from = from;
    this.to = to;
  }

  /** The cells are the rows one after another, each in declared column order. */
  public static FactRows of(String relation, boolean added, int count, ByteWriter cells) {
    return new FactRows(relation, added, count, cells.array(), 0, cells.size());
  }

  static FactRows decode(byte[] payload, ByteReader in, Program program) {
    String relation = in.getString();
    Declaration declaration = declaration(program, relation);
    if (declaration == null) {
      throw new MalformedException("a log entry has facts of the undeclared " + relation);
    }
    boolean added = in.getByte() == 1;
    var types = new Type[declaration.columns().size()];
    for (int column = 0; column < types.length; column++) {
      types[column] = declaration.columns().get(column).type();
    }
    int count = in.getInt(Math.max(1, in.remaining()));
    int from = in.position();
    var fact = new Row();
    for (int row = 0; row < count; row++) {
      int start = in.position();
      for (Type type : types) {
        if (!in.skipValueOf(type)) {
          throw new MalformedException("a log entry has a fact that does not fit " + relation);
        }
      }
      if (!SizeLimits.fits(fact.wrap(payload, start, in.position()))) {
        throw new MalformedException("a log entry has a fact of " + relation + " that is too long");
      }
    }
    return new FactRows(relation, added, count, payload, from, in.position());
  }

  /** Null unless the relation is a stored one. */
  public static @Nullable Declaration declaration(Program program, String name) {
    Relation relation = program.relation(name);
    return relation == null ? null : relation.declaration();
  }

  public static List<Type> types(Declaration declaration) {
    return declaration.columns().stream().map(Declaration.Column::type).toList();
  }

  public String relation() {
    return relation;
  }

  public boolean added() {
    return added;
  }

  public int count() {
    return count;
  }

  public ByteReader cells() {
    return new ByteReader(array, from, to);
  }

  /** The array that {@link #cells} reads. */
  public byte[] array() {
    return array;
  }

  /** See {@link Write#bytesToSave(long, long, int)}. */
  public long bytesToSave(int indexes) {
    return Write.bytesToSave(count, bytes(), indexes);
  }

  /** The same rows, in runs that each take about so much memory to save in one index. */
  public List<FactRows> split(int arity, long bytesToSave) {
    List<FactRows> runs = new ArrayList<>();
    ByteReader in = cells();
    for (int left = count; left > 0; ) {
      int start = in.position();
      int rows = 0;
      do {
        for (int column = 0; column < arity; column++) {
          in.skipValue();
        }
      } while (++rows < left && Write.bytesToSave(rows, in.position() - start, 1) < bytesToSave);
      runs.add(new FactRows(relation, added, rows, array, start, in.position()));
      left -= rows;
    }
    return runs;
  }

  /** Whether each value is encoded in the one way in which a lookup would find it. */
  boolean isCanonical() {
    var again = new ByteWriter(256);
    for (ByteReader in = cells(); in.remaining() > 0; again.clear()) {
      int start = in.position();
      again.putValue(in.getValue());
      if (!Arrays.equals(again.array(), 0, again.size(), array, start, in.position())) {
        return false;
      }
    }
    return true;
  }

  int bytes() {
    return to - from;
  }

  void encode(ByteWriter out) {
    out.putString(relation).putByte(added ? 1 : 0).putVarint(count).putRaw(array, from, bytes());
  }

  static Value[] nextRow(ByteReader cells, int arity) {
    var row = new Value[arity];
    for (int column = 0; column < arity; column++) {
      row[column] = cells.getValue();
    }
    return row;
  }
}
