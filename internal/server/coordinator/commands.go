package coordinator

import (
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/machine"
)

type command = machine.Command[*State]

func newDefinition(authority identity.PublicKey) machine.Definition[*State] {
	return machine.Definition[*State]{
		NewState:      func() *State { return newState(authority) },
		CopiesEntry:   func(command) bool { return true },
		IsJoinable:    isJoinable,
		RunChange:     (*State).runChange,
		RequireIntact: (*State).requireIntact,
		Commands: []command{
			new(setRemainingRoundCount), new(setSchedule), new(setMembers), new(queueTask), new(queueWeather),
			new(publishChanges), new(openRound), new(closeCheckIn), new(fixCommittee), new(askDealers),
			new(proposeKey), new(closeUpload), new(fixSum), new(fixTally), new(finishRound),
			new(addDealing), new(addReview), new(addSignature), new(addAttestation), new(addEndorsement),
			new(addGate), new(addRelease),
			new(advanceCheckpoint), new(noteOwnLoss), new(recordLoss), new(operatorRequest), new(recordFaults), new(addComplaint),
			new(recordCoordinatorLoss),
			new(addDispute), new(recordOpeningTime),
			new(chooseSchedule), new(replaceCommittee),
			new(fixMembers), new(addShares), new(addDeal),
			new(extendCheckpoint),
			new(addCertification), new(addConfirmation),
			new(adoptVersion4Rules), new(orderedRequest), new(emptyChange), new(changeSchedule), new(addShard),
			new(recordLossOfVersions), new(recordIdleStart), new(endReview),
			new(recordSleepingMeters),
			new(adoptVersion5Rules),
			new(mergeWeather), new(recordRoundEnd), new(recordReturnTimes), new(recordLossTime),
			new(numberedCommand), new(renumberBundle), new(recordForgottenRounds), new(dismissLosses),
			new(recordLossAfterRestart),
			new(recordCheckpointIDs),
			new(recordClock),
			new(startMeasurement), new(setPlots), new(changeWindow),
			new(registerVerifier),
			new(adoptVersion6Rules),
			new(recordClockWithArrivals),
			new(resumeMeasurement),
			new(addShareSet), new(dropShareSets), new(logLateShares),
			new(recordTrainingEnd),
		},
		OldSnapshotDecoders: listOldSnapshotDecoders(),
		NewStateLossCommand: func(loss replica.StateLoss) command { return &noteOwnLoss{loss} },
	}
}

// inRound is embedded by commands that belong to a round.
type inRound struct{ Round protocol.RoundID }

func (i *inRound) Code(c *wire.Codec) { i.Round.Code(c) }
