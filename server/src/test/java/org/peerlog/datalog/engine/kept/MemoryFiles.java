package org.peerlog.datalog.engine.kept;

import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** A disk that outlasts its store, and that a test can fill and damage. */
public final class MemoryFiles implements KeptFiles {
  public final SortedMap<String, byte[]> files = new TreeMap<>();
  public boolean isFull;

  /** Of a file's name and a page's number, whether a read of it would wait for the disk. */
  public BiPredicate<String, Integer> isCold = (_, _) -> false;

  public int looks;
  public int reads;
  public int coldReads;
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
  public boolean isInMemory(String name, int offset, int length) {
    looks++;
    return !hasColdPage(name, offset, length);
  }

  private boolean hasColdPage(String name, int offset, int length) {
    return IntStream.rangeClosed(offset / 4096, (offset + length - 1) / 4096)
        .anyMatch(page -> isCold.test(name, page));
  }

  @Override
  public boolean read(String name, int offset, byte[] into, int length) {
    reads++;
    coldReads += hasColdPage(name, offset, length) ? 1 : 0;
    if (files.get(name) instanceof byte[] bytes && offset + length <= bytes.length) {
      System.arraycopy(bytes, offset, into, 0, length);
      return true;
    }
    return false;
  }

  @Override
  public boolean write(String name, int offset, byte[] bytes, int length) {
    if (!isFull) {
      byte[] old = bytesOf(name);
      files.put(name, Arrays.copyOf(old, Math.max(old.length, offset + length)));
      System.arraycopy(bytes, 0, files.get(name), offset, length);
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
