package org.peerlog.datalog.engine.kept;

import java.util.List;

/** The files of a {@link KeptStore}. Any thread may call. No method throws if the disk fails. */
public interface KeptFiles {
  List<String> list();

  /** 0 if it can't be told. */
  long size(String name);

  /** Whether those bytes could be read now without the disk. It does not wait for the disk. */
  boolean isInMemory(String name, int offset, int length);

  /** Returns whether all those bytes could be read. */
  boolean read(String name, int offset, byte[] into, int length);

  /** Returns false if the disk has failed, or has no room to spare. It need not sync. */
  boolean write(String name, int offset, byte[] bytes, int length);

  void delete(String name);

  /** {@link KeptStore#maintain} has work, and is to be called soon. It must not wait. */
  void wake();
}
