# With TLS, no member would have started on etcd 3.7

**Mended.** A reading of etcd's source found it. Keel has still not been run on 3.7.

**Cause.** `keel etcd` passed `--experimental-peer-skip-client-san-verification`, which 3.7 knows only without the prefix.

**Fix.** It asks `etcd --version`, and leaves the prefix out from 3.6 on.

**Test.** `a_flag_is_spelt_as_the_installed_etcd_knows_it`.

**Cost.** One short process as the service starts.
