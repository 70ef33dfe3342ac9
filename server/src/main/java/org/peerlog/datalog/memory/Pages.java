package org.peerlog.datalog.memory;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Byte arrays, numbered from 0 and charged to an account. If that {@link MemoryAccount#allowPaging
 * allows it}, those that were not used lately wait on disk. Any method may then read or write the
 * disk, and throw {@link MemoryLimitException}.
 *
 * <p>Invariant: a page has the bytes that were last written to it. An array that was handed out is
 * never reused, so what it holds may be read for ever. But it may be written only until the next
 * call on any of the account's pages.
 */
public final class Pages {
  private static final int OFFSET_BITS = 13;
  public static final int PAGE_BYTES = 1 << OFFSET_BITS;

  /** What stays on the heap for a page, wherever its bytes are. */
  private static final int OVERHEAD_BYTES = 144;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final MemoryAccount memory;
  private final boolean isLog;

  // As in a page table, a gap makes the next access take the slow way, which notes it.
  private byte[] @Nullable [] readable = new byte[4][];
  private byte[] @Nullable [] writable = new byte[4][];
  private Page[] pages = new Page[4];
  private int count;

  /** A log's newest page, which stays on the heap. */
  private @Nullable Page beingLogged;

  public Pages(MemoryAccount memory) {
    this(memory, /* isLog= */ false);
  }

  /**
   * @param isLog whether they are written in order, and then not used for a long time
   */
  public Pages(MemoryAccount memory, boolean isLog) {
    this.memory = memory;
    this.isLog = isLog;
  }

  /** Adds a page of zeros, and returns its number. */
  public int add(int length) {
    memory.reserve(OVERHEAD_BYTES);
    if (count == pages.length) {
      readable = Arrays.copyOf(readable, 2 * count);
      writable = Arrays.copyOf(writable, 2 * count);
      pages = Arrays.copyOf(pages, 2 * count);
    }
    pages[count] = new Page(count, length);
    return count++;
  }

  public byte[] toRead(int page) {
    byte[] bytes = readable[page];
    return bytes != null ? bytes : pages[page].use();
  }

  public byte[] toWrite(int page) {
    byte[] bytes = writable[page];
    return bytes != null ? bytes : pages[page].change();
  }

  // These see pages of the usual length as one endless array. A value must lie within one page.

  public byte getByte(long at) {
    return has(at) ? toRead(pageOf(at))[offsetOf(at)] : 0;
  }

  public int getInt(long at) {
    return has(at) ? (int) INTS.get(toRead(pageOf(at)), offsetOf(at)) : 0;
  }

  public long getLong(long at) {
    return has(at) ? (long) LONGS.get(toRead(pageOf(at)), offsetOf(at)) : 0;
  }

  public void setByte(long at, byte value) {
    toWriteAt(at)[offsetOf(at)] = value;
  }

  public void setInt(long at, int value) {
    INTS.set(toWriteAt(at), offsetOf(at), value);
  }

  public void setLong(long at, long value) {
    LONGS.set(toWriteAt(at), offsetOf(at), value);
  }

  /** Gives back the memory of all the pages, which may be used no more. */
  public void discard() {
    for (int page = 0; page < count; page++) {
      pages[page].drop();
    }
    memory.release((long) OVERHEAD_BYTES * count);
    count = 0;
  }

  private boolean has(long at) {
    return pageOf(at) < count;
  }

  private byte[] toWriteAt(long at) {
    while (!has(at)) {
      add(PAGE_BYTES);
    }
    return toWrite(pageOf(at));
  }

  private static int pageOf(long at) {
    return (int) (at >>> OFFSET_BITS);
  }

  private static int offsetOf(long at) {
    return (int) at & (PAGE_BYTES - 1);
  }

  /** It takes no memory until its first use. */
  final class Page {
    private final int number;
    final int length;
    private byte @Nullable [] bytes;
    private @Nullable SpilledBytes saved;
    private boolean isChanged;

    private Page(int number, int length) {
      this.number = number;
      this.length = length;
    }

    private byte[] use() {
      byte[] present = bytes != null ? bytes : load();
      readable[number] = present;
      return present;
    }

    private byte[] change() {
      byte[] present = use();
      isChanged = true;
      writable[number] = present;
      return present;
    }

    private byte[] load() {
      Pager pager = memory.pager;
      if (pager != null) {
        pager.makeRoom(length);
      }
      memory.reserve(length);
      byte[] loaded = saved == null ? new byte[length] : saved.read(0, length);
      bytes = loaded;
      if (pager != null && isLog && saved == null) {
        if (beingLogged != null) {
          pager.addOfLog(beingLogged);
        }
        beingLogged = this;
      } else if (pager != null) {
        pager.add(this);
      }
      return loaded;
    }

    /** Whether it has been used since the last such question. */
    boolean wasUsed() {
      boolean wasUsed = readable[number] != null;
      readable[number] = null;
      writable[number] = null;
      return wasUsed;
    }

    /** Returns false if the disk has no room for it. */
    boolean evict() {
      if (bytes != null && isChanged) {
        if (saved != null) {
          saved.replace(bytes);
        } else {
          saved = memory.spill(bytes, length);
        }
        if (saved == null) {
          return false;
        }
        isChanged = false;
      }
      drop();
      return true;
    }

    private void drop() {
      if (bytes != null) {
        memory.release(length);
        bytes = null;
        readable[number] = null;
        writable[number] = null;
      }
    }
  }
}
