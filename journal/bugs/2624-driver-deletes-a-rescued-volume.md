# 2624. The CSI driver deleted a volume that a bound claim used

## How it showed
In an independent test of the driver, a claim with a snapshot was deleted by mistake. An admin gave `NAME.deleted` a PersistentVolume, and the pod wrote to it again. The old snapshot expired, and when the pod next stopped, the driver deleted the volume.

## Cause
It deleted whatever had the name `NAME.deleted` and no snapshot, also an admin's own volume of that name.

## Fix
The driver's rename marks the volume as disposable in the epoch that the rename takes. Every use takes a later epoch or is an assignment, so nothing has to remember to clear the mark. The deletion names that epoch.
The driver also leaves a volume that a PersistentVolume names, since its pod may not have started. The mark needs level 4, so the cost is that an admin must delete what was left at level 3.

A rescued volume can now have snapshots, which were refused as another volume's. After a refused CreateVolume, the driver deletes the volume only if nobody has used it.

| What lost | Why |
|---|---|
| The manager deletes a marked volume with its last snapshot | It cannot see a PersistentVolume |
| The driver sweeps for marked volumes | It cannot see those of another Kubernetes cluster. So a volume whose last snapshot an admin deletes still stays |
| An assignment to a made-up host as the mark, which works at level 3 | A credential with that name would open the volume |

## Test
`a_remnant_goes_with_its_last_snapshot_unless_it_is_wanted` in `csi/src/controller/remnants.rs`, and the trial `rescue` in `testing/kubernetes`.
