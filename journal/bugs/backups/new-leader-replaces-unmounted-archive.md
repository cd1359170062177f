# A new leader created an empty archive where the real one was not mounted

**Found by** CI, through [a race in a test](../testing/unmount-before-first-listing.md). It was a known issue.

**Symptom.** The controller created `databases` below the mount point, and reported a healthy archive. Storage nodes that saw the same directory archived there and released their log.

**Cause.** The first listing of each term created a missing catalog, because nothing told a new archive from an unreachable one.

**Fix.** etcd has one key for each location whose catalog has existed, `/tusker/archives/PATH`. With it, or once the process has seen the catalog, no controller creates it.
The error names both remedies: mount the archive, or create the directory if it is lost. Each term writes a missing key, which covers an upgrade and a restored etcd. A full etcd delays only the key.

The directory backend had two more instances, both found by reading:

- A removal succeeded while the archive was unmounted. An expiry could thus keep an image and delete its pages.
- A file counted as absent if the archive was mounted between the failed read and the check for the catalog. The read is now repeated after that check.

The storage nodes never create the catalog. In S3 there is nothing to create, and a missing bucket is an error for every request but `HEAD`, whose reply has no error code.
Its callers then list the objects, or keep waiting, so it was left alone.

**Rejected.** Refusing to create the catalog whenever the cluster has databases. That breaks a first `--archive-dir` on an existing cluster.

**Second fix.** The first leader of a new cluster, of an emptied etcd, or after an upgrade from 0.2.0 had no key, and could not tell the two cases apart. A controller now needs positive evidence too: the directory is a mount point in `/proc/self/mounts`.
Otherwise the choice of the location creates the catalog, which is `tusker up` or the operator. `tusker up` cannot tell a new directory from an unmounted one either, unless `/etc/fstab` lists the mount.
Creating it while the cluster has no database was rejected: an emptied etcd looks like that until the agents register, and so does the cluster that is started to restore a lost one.

**Third fix.** The documented `ReadWritePaths` makes systemd bind the directory onto itself, so an unmounted one was listed as a mount point, and got an empty archive.
A mount now counts only if its source differs from that of the enclosing mount.

**Cost.** One read of etcd for each process, and one transaction for each term. A missing file takes two more system calls. A restart of the controller no longer replaces a lost archive.

**Tests.** `test_a_new_leader_does_not_replace_an_unmounted_archive`, `UnmountTest.AnObjectIsFoundIfTheArchiveIsMountedDuringItsRead` and `UnmountTest.ARemovalFailsUntilTheArchiveIsMounted`.
