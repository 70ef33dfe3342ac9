/** Disks that fill, fail to sync or return damaged bytes, under real processes. */
package org.peerlog.acceptance.disk;
