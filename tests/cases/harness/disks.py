"""File systems in the script's mount namespace."""

import fcntl
import os
import struct
import subprocess

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def mount_filesystem(directory, *arguments):
    os.makedirs(directory, exist_ok=True)
    subprocess.run(["mount", *arguments, os.path.abspath(directory)], check=True)


def mount_tmpfs(directory, size_mb):
    mount_filesystem(directory, "-t", "tmpfs", "-o", f"size={size_mb}m", "tmpfs")


class LoopDisk:
    """An ext4 file system in a loop-mounted image, whose unsynced writes can be dropped."""

    def __init__(self, mount_point, size_mb=256):
        self.mount_point = os.path.abspath(mount_point)
        self.image_path = self.mount_point + ".ext4"
        with open(self.image_path, "wb") as image:
            image.truncate(size_mb << 20)
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-b", "4096", self.image_path], check=True)
        self.mount_image()

    def mount_image(self):
        mount_filesystem(self.mount_point, "-o", "loop,commit=300", self.image_path)

    def unmount_image(self):
        subprocess.run(["umount", self.mount_point], check=True)

    def drop_unsynced_writes(self):
        """Stops all I/O without flushing data or the journal. Later system calls fail with EIO."""
        descriptor = os.open(self.mount_point, os.O_RDONLY | os.O_DIRECTORY)
        try:
            # The ioctl applies to the whole file system, so it must never reach the host's.
            if os.fstat(descriptor).st_dev == os.stat(self.image_path).st_dev:
                raise RuntimeError(f"{self.image_path} is not mounted on {self.mount_point}")
            fcntl.ioctl(
                descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            )
        finally:
            os.close(descriptor)

    def remount_image(self):
        """Replays the journal. No process may have a file of the disk open."""
        self.unmount_image()
        self.mount_image()
