// Cumulative counters of the kernel, by name. Only differences between two readings have a meaning.
#pragma once

#include <map>
#include <string>

namespace tusker::bench {

using SystemCounters = std::map<std::string, double>;

// The time for which the hypervisor withheld this machine's CPUs, summed over them.
double ReadStolenCpuSeconds();

// disk_reads, disk_writes, disk_read_bytes and disk_written_bytes, of all processes and disks.
SystemCounters ReadDiskCounters();

// storage_read_bytes and storage_written_bytes: the disk traffic of one storage node. Empty if it has exited.
SystemCounters ReadStorageCounters(int pid);

}  // namespace tusker::bench
