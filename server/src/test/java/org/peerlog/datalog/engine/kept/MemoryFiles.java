package org.peerlog.datalog.engine.kept;

import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/** A disk that outlasts its store, and that a test can fill and damage. */
public final class MemoryFiles implements KeptFiles {
  public final SortedMap<String, byte[]> files = new TreeMap<>();
  public boolean isFull;
  public Runnable onWake = () -> {};

  /** Flips a bit of one file, cuts it short, loses it, or gives it another's bytes. */
  public void damage(IntUnaryOperator below) {
    List<String> names = list();
    if (names.isEmpty()) {
      return;
    }
    String name = names.get(below.applyAsInt(names.size()));
    byte[] bytes = bytesOf(name);
    switch (bytes.length == 0 ? 1 : below.applyAsInt(8)) {
      case 0 -> files.put(name, Arrays.copyOf(bytes, below.applyAsInt(bytes.length)));
      case 1 -> files.remove(name);
      case 2 -> files.put(name, bytesOf(names.get(below.applyAsInt(names.size()))).clone());
      default -> bytes[below.applyAsInt(bytes.length)] ^= (byte) (1 << below.applyAsInt(Byte.SIZE));
    }
  }

  private byte[] bytesOf(String name) {
    return files.getOrDefault(name, new byte[0]);
  }

  @Override
  public List<String> list() {
    return List.copyOf(files.keySet());
  }

  @Override
  public long size(String name) {
    return bytesOf(name).length;
  }

  @Override
  public boolean read(String name, int offset, byte[] into, int length) {
    if (files.get(name) instanceof byte[] bytes && offset + length <= bytes.length) {
      System.arraycopy(bytes, offset, into, 0, length);
      return true;
    }
    return false;
  }

  @Override
  public boolean write(String name, int offset, byte[] bytes) {
    if (!isFull) {
      byte[] old = bytesOf(name);
      files.put(name, Arrays.copyOf(old, Math.max(old.length, offset + bytes.length)));
      System.arraycopy(bytes, 0, files.get(name), offset, bytes.length);
    }
    return !isFull;
  }

  @Override
  public void delete(String name) {
    files.remove(name);
  }

  @Override
  public void wake() {
    onWake.run();
  }
}
