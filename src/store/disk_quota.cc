#include "store/disk_quota.h"

#include <linux/dqblk_xfs.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>

namespace handoff::worker {
namespace {

// A limit or a deadline of 0 is unset.
uint64_t compute_remainder(uint64_t usage, uint64_t hard_limit, uint64_t soft_limit, uint64_t grace_deadline_s,
                           uint64_t now_s) {
  if (soft_limit != 0 && usage >= soft_limit && grace_deadline_s != 0 && now_s >= grace_deadline_s) return 0;
  return hard_limit == 0 ? UINT64_MAX : hard_limit - std::min(hard_limit, usage);
}

bool call_quotactl(int directory, unsigned command, unsigned type, uint32_t id, void* result) {
  return ::syscall(SYS_quotactl_fd, directory, QCMD(command, type), id, result) == 0;
}

}  // namespace

QuotaSpace compute_quota_space(const if_dqblk& quota, uint64_t now_s) {
  return {compute_remainder(quota.dqb_curspace, quota.dqb_bhardlimit * QIF_DQBLKSIZE,
                            quota.dqb_bsoftlimit * QIF_DQBLKSIZE, quota.dqb_btime, now_s),
          compute_remainder(quota.dqb_curinodes, quota.dqb_ihardlimit, quota.dqb_isoftlimit, quota.dqb_itime, now_s)};
}

QuotaSpace read_quota_space(int directory) {
  QuotaSpace space;
  // A file system may store limits that it does not enforce.
  fs_quota_stat state{};
  if (!call_quotactl(directory, Q_XGETQSTAT, USRQUOTA, 0, &state)) return space;
  const auto apply_quota = [&](unsigned type, uint32_t id) {
    if_dqblk quota{};
    if (!call_quotactl(directory, Q_GETQUOTA, type, id, &quota)) return;
    const QuotaSpace other = compute_quota_space(quota, std::time(nullptr));
    space = {std::min(space.size_bytes, other.size_bytes), std::min(space.inode_count, other.inode_count)};
  };
  if ((state.qs_flags & FS_QUOTA_UDQ_ENFD) != 0) apply_quota(USRQUOTA, ::geteuid());
  if (struct stat status; (state.qs_flags & FS_QUOTA_GDQ_ENFD) != 0 && ::fstat(directory, &status) == 0)
    apply_quota(GRPQUOTA, (status.st_mode & S_ISGID) != 0 ? status.st_gid : ::getegid());
  return space;
}

}  // namespace handoff::worker
