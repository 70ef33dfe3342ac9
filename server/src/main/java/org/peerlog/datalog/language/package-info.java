/**
 * Text in, checked {@link org.peerlog.datalog.language.Program} or {@link
 * org.peerlog.datalog.language.Query} out. Each statement goes through {@code parser} to become
 * {@code ast}; the readers here resolve its names, and {@code check} has the last word. An
 * application adds relations of its own through {@link
 * org.peerlog.datalog.language.ProgramExtension}.
 */
package org.peerlog.datalog.language;
