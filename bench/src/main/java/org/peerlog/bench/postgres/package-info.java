/** The rival: the same facts, questions and writes on one central PostgreSQL. */
package org.peerlog.bench.postgres;
