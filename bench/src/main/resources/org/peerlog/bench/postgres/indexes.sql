-- One statement to a line; they run in parallel. Every lookup is answered from an index alone.
CREATE UNIQUE INDEX ON bom (assembly, part) INCLUDE (supplier);
CREATE INDEX ON bom (part, maker) INCLUDE (assembly);
CREATE UNIQUE INDEX ON part (id);
CREATE INDEX ON certificate (part) INCLUDE (standard, expires);
CREATE INDEX ON approval (part) INCLUDE (expires);
CREATE INDEX ON waiver (part) INCLUDE (expires);
CREATE INDEX ON substitute (part, maker) INCLUDE (other, supplier);
CREATE INDEX ON substitute (other) INCLUDE (part, maker);
CREATE UNIQUE INDEX ON accepted (maker, standard);
